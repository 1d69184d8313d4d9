# A fourth copy of new arrays

**Problem.** With three copies of the source and three of the output, every keeper must compute. A job waits for its
slowest node, and a stalled node's share has to be copied across the network. A fourth copy of the source gives a choice.

Commit a7839ef stores one (`four`), and has three ways to use it. Outputs still have three copies.

- **Race:** all four compute, and the first three to finish make the output.
- **Spare:** three compute. The fourth joins in once it has time, or when one of them falls silent.
- **Pick:** the coordinator learns each node's pace from earlier jobs, and leaves out the one that would finish last.

Measured on 12 one-core VMs, with 6 GiB in the page cache, and the options taken in turn. Seconds, as the median and range
of six runs, or else all runs. The stall stops one node 0.15 s into the job, until after its end.

| | Three copies | Race | Spare | Pick |
|---|---|---|---|---|
| cumsum | 1.33 (1.21-1.58) | 1.55 (1.52-1.62) | 1.30 (1.18-1.35) | 1.26 (1.05-1.57) |
| smooth | 2.33 (2.19-2.82) | 2.36 (2.30-2.58) | 2.16 (2.00-2.22) | 2.19 (2.06-2.68) |
| cumsum, one node stalled | 2.39, 2.92, 2.66 | 3.03, 1.63, 1.85 | 1.52, 1.39, 1.29 | |
| Sent in that job, of the input | 7.2% | 1.0% | 1.0% | |
| cumsum, disks capped at 200 MiB/s | 3.71, 2.07, 2.18 | 3.81, 2.77, 2.64 | 2.24, 2.25, 2.19 | |
| Written by a healthy cumsum | 72% | 93% | 83% | 72% |
| Small jobs beside a cumsum, p50 and p99, one run | 65, 206 ms | | 53, 165 ms | |

An earlier set of four runs was kinder to spare and pick: 1.16 and 1.12 s against 1.29 for cumsum, and 2.03 and 2.09
against 2.38 for smooth. Making the array took 1.54 to 1.68 s with four copies, and 1.13 to 1.33 s with three.

**Choice.** Three copies, although the spare is the faster design. It makes a stall almost free, and gains 2 to 15% when
all is well, or nothing if disks are the limit. But it takes a third more disk for the largest and longest-lived arrays, always, to save about one healthy job's
time on the rare job that meets a stall. It does nothing for a job that reads an output. And repair would need groups of
two sizes, which the trial did not build.

**Wrong guess.** Racing looked like the simple way to drop the slowest node. It gives every node a third more work, and
that cost more than the slowest node did.
