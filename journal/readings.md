# How often a job reads its source

## The problem

On [the rig](rig.md), a smoothing read its source over eight times, and a mean six. Three votes account for six and three: each replica reads a brick
once for its boundary or total, and a smoothing reads it again for its output.

**Wrong guess.** We blamed boundaries that had left the memo. The jobs' own counts showed otherwise. A smoothing of 128 bricks needs 256 witnesses' answers, and had 621,
with 816 hedges on a sound cluster. Each node begins with about nine seconds of passes in its queue, and an asker turned to the next replica after three.
That one read the brick again as an author, and had the first read it again as a witness. So each hedge lengthened the queues that had caused it.

## Hedges

| Option | Outcome |
|---|---|
| A longer fixed wait | Not built. It would suit one speed of disk, and make every stall cost more |
| Witnesses keep their cells, in case they are asked | Not built. The memo would hold a third as many boundaries |
| **One pass serves both roles** | Kept. A witness keeps only a boundary's hash, so a hedge can still cost a reading, but not on a node that has yet to make the pass |
| **The wait allows for the asker's own queue** | Kept. After the three seconds, the asker times its own queue of passes and allows three times as long. A node that has run out of work hedges as early as before, and silence is treated as before |

These are with both, on `even`, while other work held the machine's load near 100.

| | Seconds before | After | Sources read before | After | Hedges before | After |
|---|---|---|---|---|---|---|
| `smooth` | 42.2 47.7 43.3 | 30.2 31.2 32.4 | 8.3 to 8.6 | 6.00 | About 830 | 0 |
| A mean over time | 22.3 21.2 | 11.8 11.8 10.8 | 6.01 | 3.01 | About 2,300 | About 100 |
| `smooth`, cached and on `bare` | 5.7 3.5 7.6 | 9.4 3.0 7.1 | 6.1 to 6.4 | 6.05 | 3 to 28 | 0 to 3 |

The cached times are too noisy to compare. Their CPU seconds for a GiB were 4.6, 4.3 and 4.8 before, and 4.7, 4.1 and 4.8 after.

The shared pass alone left a smoothing with 6.43 readings and 1,653 hedges, which nearly doubled the bytes sent. That run had a quarter of the cells, and of the disks' rate.
A job's own `bytes_read` is too low when it hedges, since counts travel with replies and the loser's reply is dropped. The rig counts at the disks.

## Boundaries that leave the memo

The first guess does come true in larger arrays. Nodes drift apart, and a boundary is wanted until the slowest replica of its last neighbour has come.
Holding quick nodes back could close a circle, since a brick needs later bricks as well as earlier ones. Counting a boundary's takers is hard, because
selections, hedges and later summaries all change the count. So once a node has made any boundary twice, it writes each one to an unsynced file, and reads back
the band that a late taker wants. A job that never repeats one pays nothing. The file's index takes a few hundred bytes of memory for each brick that the node summarises.

At first the file could grow until the disk was nearly full. In the simulator, that failed a smoothing whose output would just have fitted.
Now a node writes to it only while there is also room for twice an average node's part of the uncompressed output.

Small bricks and a small `--memory` stood in for a large array, in one run each.

| A node's boundaries, as a multiple of its memo | Sources read without the file | With it | Outputs written with it |
|---|---|---|---|
| About 2 | 5.98 | 5.98 | 3.00 |
| About 8 | 7.86 | 6.21 | 3.20 |

The second row took 28.7 and 28.4 s, so it shows no gain in time. With so little memory a node runs one pass at a time, and its disk is not the limit.

## A scan's totals

Where a scan crosses bricks that different nodes store, one replica reads each brick for its total, and then again for its output. The rig's long axis has
six columns of twenty bricks, each 1024 x 80 x 104 cells.

| Option | Outcome |
|---|---|
| Whole columns, so that carries are local | Not built. Twelve nodes need thirty columns, which means bricks of 40 x 26 cells across. Halos would triple, a day's map would touch 40 bricks instead of 6, stored arrays would not gain, and 300 nodes would need 750 columns |
| Totals from the outputs' own passes | Not built. Each brick would wait for the one before it, which is a chain |
| Totals stored with the source | Not built. It changes the format, and serves no scan of a selection or of a computed input |
| **The total's pass keeps the stored tiles for the output's** | Kept (`worker/exchange/queue.rs`) |

Keeping alone would need a third of the node's share, since every shard's bricks asked for their carries at the start. So a node's bricks now stand in one queue, and
only its head asks. When the room for tiles is full, which is 96 MiB by default, a total waits for earlier bricks' outputs. That holds quick nodes back, and the
slowest node, which sets the time, reads nothing twice.

Each row is one run of a `cumsum`. The first is the rig's long axis, which took 25.5 s and 4.41 readings before any of these changes. The others have a quarter of its cells.

| | Seconds without the queue | With it | Sources read without | With |
|---|---|---|---|---|
| The long axis | 26.4 | 19.5 | 4.19 | 3.00 |
| Four times as much array for the memory | 15.3 | 13.7 | 3.97 | 3.00 |
| One disk at a tenth of its rate | 55.6 | 47.7 | 4.22 | 3.27 |
| Two nodes killed | 11.6 | 10.0 | 3.91 | 3.05 |
| One disk stalled | 23.9 | 25.6 | 4.04 | 3.12 |
| After an `ffill` and a `smooth`, in one job | 38.1 | 32.6 | 11.02 | 9.12 |

A node's peak memory rose from 147 to 275 MiB in the first row.

**A cached source lost.** It took 4.2, 3.7, 2.5 and 4.5 s with the queue, against 2.9, 3.4, 2.4 and 5.7 s, and 11% to 31% more CPU, probably for the fresh memory.
So a node does without the queue if the first brick that it uses is in the page cache. The table was measured before that rule, and before voters shared their reading.

## What is left

- [loaded-bricks.md](loaded-bricks.md) replaces the kept tiles. They served only their own node, so shared reading still read 2.48 copies. Without it, a scan along longitude read 4.9, and the chain of three steps nine.
- [rims.md](rims.md) weighs the ways to end a smoothing's second reading.
