# The totals of a reduction by many groups were in no budget

**Found by** the testers of guards and of analysis. Daily standard deviations took two to four times `--memory`.

**Cause.** A brick reserved only its results, and asked for eight portions at once. A variance's total has 32 bytes for each result, in each brick of the column. This is from reading and from the peaks, with no heap profile.

**Fix.** A brick reserves the totals of the portions that it asks for, and asks for only as many as fit in 32 MiB. A pass reserves its tallies.

**Tests.** `test_memory_of_steps.py`. Its sixty jobs took a node to 379 MiB before the fixes and to 262 MiB after, with a limit of 256.

**Cost.** Not timed. Fewer portions and bricks of such a reduction run at once.
