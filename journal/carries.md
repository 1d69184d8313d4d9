# Where carries live

**Problem.** The usual ways to hand carries over are an object for each chunk, or one file that everybody reads. The first
is a storm: 200,000 chunks on 12 nodes, at the 1,200 small synced files a second that a probe reached, would take 14 s
for a job of about one. The second makes one node hot.

**The design stores no carry.**

- A chunk's total lives in registers and cache while its brick streams by. Only a brick's total leaves the kernel, so a
  column of 98,304 chunks has 96 totals, and its job sends about 460 messages.
- A keeper [pulls](exchange.md) its brick's carry from the owner of that [block of the tree](tree.md). The owner makes it
  once, and keeps it in a bounded cache for the other two keepers.
- A carry is a pure function of immutable bricks. One that is evicted, or dies with its owner, is made again, so there is
  nothing to sync or to clean up.
- Bricks' totals are kept for reuse, in one unsynced file a job on each node. Any fault in it is a miss.

Commit a7839ef has two rivals, each with one carry a *brick*. `objects` syncs each carry to a file of its own and reads it
back. `hub` has one node evaluate all carries and pass them through one synced file. [scale-counts.md](scale-counts.md) has
them with one carry a *chunk*. On 12 one-core VMs, a 6 GiB cumsum in one column, in seconds:

| Carries | 96 bricks | 1,536 bricks | 96 bricks, disks at 200 MiB/s |
|---|---|---|---|
| **In memory** | 1.20, 1.40, 1.25 | 2.52, 2.20, 1.96 | 1.26, 1.18, 1.22 |
| A file each | 1.18, 1.10, 1.42 | 2.16, 2.28, 2.45 | |
| One file on one node | 1.40, 1.15, 1.17 | 3.63, 3.18, 3.97 | 1.35, 1.26, 1.35 |

**Choice.** Memory: it is never measurably slower, and has the least to go wrong.

**Wrong guess.** We expected a file for each carry to lose clearly. It did not, since these disks sync in under a
millisecond and there are few bricks. What avoids the storm is making the brick the unit, more than keeping carries off the disk.
The shared file does lose, by 65%, once the column is long.

## A long column

The cache first dropped its oldest value. But the total of a column's first quarter is made a quarter of the way through the job and
needed half way, so in a long job it was gone, and its whole subtree was read again. The lab's nodes have 6,000 bricks each and room for
750 totals, and no benchmark had more than 240. A trial with a brick for each chunk showed it, by never finishing.

Dropping the lowest level first would lose each brick's own carry before its three keepers had asked. So there is a shelf for each level, and
the fullest loses its oldest. With 8,000 bricks on 5 local nodes of 16 MiB, totals computed fell from 14,143 to 7,999. The time did not
change there (8.9 and 9.1 s), as small files set it.

A keeper that falls far behind the others still asks for carries that have been dropped, and each costs it a small subtree. That was not measured.
