# Different jobs on one source

**Problem.** Four jobs that are submitted together each read the source. By the disks' arithmetic, one reading would bring them to 76% of their time in turn.

**State.** Nothing is kept, and the target is missed. Together they were much *slower* than in turn.

A *convoy* (d7fb945, removed by the next commit) gave the node one table of [loaded bricks](loaded-bricks.md). The first job to reach a brick loads it, and it keeps its room until the last has finished, which holds the leader back.

These are single runs of a debug build on `even`, at a quarter of the size and rates, with `--memory 256MiB`, at a load of 130. An eighth of each output was exact. The base was c0f325b.

| cumsum, ffill, cummax, smooth | Seconds until each ended | Sources read | Sent |
|---|---|---|---|
| Together | 78, 82, 73, 83 | 14.2 | 1.3 |
| In a convoy | 88, 89, 65, 90 | 14.5 | 1.7 |
| Alone | 12.9, 14.5, 8.2, not run | 1.1 to 1.8 each | 1.4 to 2.1 each |

**Wrong guess.** We took it that each job would still read about one copy, and that only the last three were left to save. But voters' sharing itself broke down.
The cause was not traced, and neither was the convoy's failure to save any reading. Over twelve copies must include substitutes or repeated passes.

## What to do next

1. Repeat the first row, counting substitutes. Healthy nodes were often judged slow at that commit.
2. Each job's scheduler judges the disk's spare time by that job's own backlog, so it may read again while the others fill the disk. The jobs may also push each other's stretches off the shelf.
3. Only then try a convoy again. It makes the shortest job wait for the longest, so running whole jobs in turn, shortest first, may serve users better.
