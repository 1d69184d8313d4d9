# A long grouped reduction took memory without bound

**Found** by the tester of the core. A climatology by day of the year over 20,000 steps of 256 × 256 cells took nodes with `--memory 512MiB` to 2.2 GiB.

**Cause.** With many groups, a brick's total is megabytes. The tree asked for every brick of a column at once, and each total was held, under no budget, until its
witness had voted and its sibling had come. So memory grew with the length of the column.

**Fix.** Above the lowest blocks of such a tree, the earlier half is finished before the later half is asked for. A portion then holds the totals of eight leaves,
and one for each level. The order of the additions is unchanged. Holding a total's budget until its vote ends was rejected: a witness may need a seed that
waits for the same budget.

**Test.** `test_a_long_grouped_reduction_stays_within_the_memory_limit`.

**Cost.** A single long column is spread over fewer nodes at a time. In single runs on a busy machine, 160,000 steps of 64 × 64 cells took 8.9 s instead of 6.0 s, and
peaked at 362 MiB instead of 836. The case above took 32 s instead of 71 s, and peaked at 551 MiB.
