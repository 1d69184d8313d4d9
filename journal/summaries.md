# Summaries: on demand, or as a brick is written

**Problem.** Before a scan can start, one keeper of each brick reads it for its total. That is a fourth pass over the
cells beside the three keepers' own, and the jobs' statistics put it at about 0.25 s a node in a job of 1.3 s. While a brick is
being written its tiles are in the cache, so a total made then is nearly free.

Commit a7839ef does that (`eager`), for a cumsum along time with the default rule for missing cells. Measured on 12
one-core VMs with 6 GiB, in seconds, with the two taken in turn:

| | On demand | As it is written |
|---|---|---|
| Making the array | 1.13, 1.33, 1.32 | 1.08, 1.20, 1.34 |
| cumsum, 3 bricks a column | 1.48, 1.59, 1.30, 1.64, 1.57 | 1.25, 1.26, 1.32, 1.41, 1.25 |
| cumsum, 96 bricks a column | 1.23, 1.22, 1.36, 1.10, 1.09 | 1.05, 0.89, 1.04, 1.10, 1.07 |
| The same, disks capped at 200 MiB/s | 1.26, 1.18, 1.22 | 0.99, 0.98, 1.13 |

**Choice.** On demand, although a right guess saves 14 to 20% and its cost to the write was too small to see. A total belongs
to one operation, axis, direction, rule for missing cells and selection, and the writer knows none of them. Totals made on
demand are stored as well, so only the first such job on an array pays for them, and that job is all that a guess could speed up.
It would also move part of a job's work outside the time that we report for it.

Rims for smoothing were not tried this way. They take about 0.6 s a node of a 2.3 s job, which bounds the gain, and
their width depends on the number of passes.
