# The shape of a brick

**Problem.** A layout is chosen once, when an array is made, and must serve every later job. A brick that is long in time
has few carries and a long rim. A brick of whole planes has no rim, and a carry as large as two of its planes. Only those
surfaces cross the network, so the shape sets the traffic.

Commit a7839ef makes the length in time a choice (`lengthN`). The array was 1536 x 4 x 256 x 1024 float32 (6 GiB) in
chunks of 32 x 4 x 128 x 256, on 12 one-core VMs, which differ in speed. Times are the seconds of all three runs, taken
in turn. Four sources shared the page cache, so a first run may have read from disk. "Sent" is a share of the input.

| Brick | cumsum | Sent | smooth | Sent |
|---|---|---|---|---|
| Whole planes, 16 x 4 x 256 x 1024 | 27.0, 24.7, 24.6 | 118% | 2.32, 1.79, 2.73 | 0% |
| Balanced, 128 x 4 x 128 x 256 | 2.18, 1.80, 1.84 | 5.5% | 2.09, 2.30, 2.00 | 1.6% |
| **Eight times as long, 512 x 4 x 64 x 128** | 1.53, 1.22, 1.22 | 0.9% | 2.18, 2.27, 2.37 | 4.3% |
| All of time, 1536 x 4 x 32 x 64 | 1.34, 1.14, 1.29 | 0% | 2.56, 3.38, 2.92 | 9.3% |

With disks capped at 200 MiB/s the shapes draw together. The medians of three runs for cumsum and smooth were 2.51 and 3.27 s
balanced, 2.18 and 3.50 s at eight times, and 2.03 and 3.44 s for all of time. Whole planes were not run.

Small jobs, in milliseconds. The first column is the median of 25 running totals of 256 x 1 x 64 x 128 cells. The others
are p50 and p99 from one run of `halocline bench day --jobs 200`, which was not run on whole planes.

| Brick | One at a time | A day's, alone | Beside a whole-array cumsum |
|---|---|---|---|
| Whole planes | 83 | | |
| Balanced | 53 | 44, 84 | 126, 493 |
| **Eight times as long** | 49 | 42, 116 | 65, 206 |
| All of time | 44 | 49, 207 | 69, 204 |

**Choice.** Eight times as long in time as wide. It is within 10% of the best shape for both operations, and each
neighbour loses 30 to 50% on one of them when disks are fast. Carries are float64, uncompressed, and go to three keepers before any of them
can start, so a cumsum suffers from traffic sooner than a smoothing does.

**Wrong guesses.** Whole planes should have won the smoothing, with no summaries and nothing sent. They were no
faster, though their runs varied most. And arithmetic put their carries at about half of the input, but they sent 118%,
with 48 hedges. Faces of 8 MiB may overflow the cache of carries, and each hedge sends them again; the cause
was not traced. [tree.md](tree.md) has what slicing does for such faces.

## Depth

Bricks were first an eighth as deep as they were wide, to keep their other sides long. A running total along 50 levels, as
for heat content, then had carries a quarter the size of its bricks. Seconds on the same kind of VMs, for 6 GiB, in all runs
after the source was cached:

| 120 x 50 x 512 x 512 | cumsum along depth | along time | smooth |
|---|---|---|---|
| Thin bricks (0f60924) | 29.0, 26.5 | | |
| With carries compressed, and more of them in flight | 10.5, 8.7 | 1.34, 1.24, 1.38 | 1.78, 1.77 |
| **Whole in depth** | 2.01, 1.92 | 1.30, 1.32 | 2.43, 2.75 |

| 1024 x 50 x 128 x 256 | cumsum along depth | along time | smooth |
|---|---|---|---|
| Thin bricks, carries compressed | 10.0 | 1.81, 1.31 | 2.16, 2.12 |
| **Whole in depth** | 2.33, 2.24 | 1.53, 1.63 | 3.65, 3.68 |

Depth is now cut only once it is twice a brick's width. Smoothing such arrays takes 45 to 70% longer, since their bricks are
narrower, but the worst job takes 3.7 s and not 10. Thin bricks also made each total three times over (286 for 112 bricks),
which points to the cache of faces overflowing; large faces still would. Keeping a column of thin bricks in one group would
give both speeds on arrays large enough to stay balanced, and was not built.
