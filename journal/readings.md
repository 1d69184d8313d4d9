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
| `smooth` | 42.2 | 30.2 | 8.26 | 6.00 | 816 | 0 |
| A mean over time | 22.3 | 11.8 | 6.01 | 3.00 | 2,422 | 105 |

In the simulator, the shared pass alone left a smoothing with 927 hedges, and the longer wait took them to none.
A job's own `bytes_read` is too low when it hedges, since counts travel with replies and the loser's reply is dropped. The rig counts at the disks.

## Boundaries that leave the memo

The first guess does come true in larger arrays. Nodes drift apart, and a boundary is wanted until the slowest replica of its last neighbour has come.
Holding quick nodes back could close a circle, since a brick needs later bricks as well as earlier ones. Counting a boundary's takers is hard, because
selections, hedges and later summaries all change the count. So once a node has made any boundary twice, it writes each one to an unsynced file, and reads back
the band that a late taker wants. A job that never repeats one pays nothing. The file's index takes a few hundred bytes of memory for each brick that the node summarises.

Small bricks and a small `--memory` stood in for a large array, in one run each.

| A node's boundaries, as a multiple of its memo | Sources read without the file | With it | Outputs written with it |
|---|---|---|---|
| About 2 | 5.98 | 5.98 | 3.00 |
| About 8 | 7.86 | 6.21 | 3.20 |

The second row took 28.7 and 28.4 s, so it shows no gain in time. With so little memory a node runs one pass at a time, and its disk is not the limit.

[rims.md](rims.md) weighs the ways to end a smoothing's second reading altogether.
