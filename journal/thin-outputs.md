# Thin outputs: left in place, or gathered

**Problem.** An output keeps its source's layout, so that no cell moves. One point's whole history is then a sliver of
every brick in a column: a few megabytes in many files on every node, cut into tiles of a few cells.

Commit a7839ef can gather it (`gather`): a second job gives the output a layout of its own, and its three keepers read the
cells across the network. Both forms gave the same bytes. Measured on 12 one-core VMs, with a cumsum of one point of a 6 GiB
array, and a cummax as the following job. Times are medians in milliseconds, of 15 runs for the first array and 5 for the second.

| | 3 MiB, in place | Gathered | 0.6 MiB, in place | Gathered |
|---|---|---|---|---|
| Bricks | 96 | 1 | 154 | 1 |
| The job | 585 | 585 + 703 | 340 | 340 + 320 |
| Reading all of it | 509 | 68 | 220 | 29 |
| A following job | 158 | 36 | 135 | 37 |
| One stored copy | 3.2 MB | 0.9 MB | 1.3 MB | 0.2 MB |

Capping the disks at 200 MiB/s changed none of the first array's times by more than 10%.

**Choice.** In place. Gathering doubles the job, and is paid back only by the second read, or the fourth to sixth following
job. A job and one read, which is what we expect of such an output, take 1,094 ms against 1,356, and 560 against 689. Left in
place, it also keeps its bricks' keys, so reuse works when the source grows. Gathering inside the first job would save
a commit and some writes, and was not built.

**Wrong guess.** We blamed the number of bricks for the slow read. Cut into 1,536 bricks and not 96, the same output was read
in the same time (515 ms). It has 24,576 tiles either way, and a read then asked for 16 tiles at a time, however small they were.
