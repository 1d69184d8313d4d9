# Moving data to new nodes and off old ones

**Problem.** A new node took no stored data, and no node could be retired except by letting it die. Groups made for
stand-ins never went away. Repair balanced counts of shards. On 1,000 nodes it would also have paused for 10 s after every
3 s of copying, because every change woke every node, and so each had to ask the leader slowly.

## A move adds a keeper first

| Option | Why not, or why |
|---|---|
| Treat a move as a loss: the old keeper becomes a former member, and the new one fills | It needs no new state. But the group has two checked copies for as long as the copy takes, and jobs are sent to a keeper that has nothing. |
| Add a fourth member, and raise the epoch at each commit | Under a stream of jobs the new member might never catch up. |
| **The new node arrives beside the three, and the group takes no new shards meanwhile** | Its work is fixed when it starts. An output that commits in the meantime goes to a *stray* group, and follows afterwards. |

Only the last was built. A stand-in's output is a stray too, so one rule folds both back and merges their groups. The old
keeper deletes once the jobs that were running at the swap have ended. Otherwise a long job could see all three of a shard's
keepers replaced, and fail.

## Only a change of members moves data

A threshold on imbalance would let one lopsided job start moves. Instead data moves only to a node that has just joined, off
one that is draining, or home from a stand-in. So nothing can churn, and a new node's share is all that moves. The cost: an
array that was made while a node was briefly away never spreads to it.

**Even totals are not enough.** With two arrays dealt on different rings, the most shards of each on any node were:

| Nodes | Fair | Evening the total | Evening each array too |
|---|---|---|---|
| 12 to 18 | 8 | 9 and 9 | 8 and 8 |
| 100 to 110 | 10.9 | **21** and 12 | 11 and 11 |
| 1,000 to 1,010 | 11.9 | **23** and 12 | 12 and 12 |

New nodes took nearly all their share from one array, whose jobs would then take twice as long. The loser is
`ARRAYS = 0` in `state/plan/loads.rs`. The 32 largest unlike arrays are measured.

## Bytes moved

Local processes at 497cb8e, one run each, on a busy machine. There were two generated arrays and two outputs that shared
their bricks. *Copied* counts new files, each inode once. *Written* is every node's disk writes, which include the catalog's.

| Change | Share, MiB | Copied | Written | Nodes that received | Fullest node over the mean, by array: before | After |
|---|---|---|---|---|---|---|
| 12 to 13 | 13.1 | 0.99x | 1.19x | 1 | 1.07, 1.08 | 1.07, 1.07 |
| 12 to 18 | 57.0 | 1.00x | 1.10x | 6 | 1.07, 1.08 | 1.06, 1.12 |
| 100 to 110 | 64.0 | 1.00x | 1.39x | 10 | 1.05, 1.11 | 1.05, 1.16 |
| Drain 1 of 13 | 13.2 | 1.00x | 1.30x | 12 | 1.02, 1.07 | 1.02, 1.05 |
| Kill 2 of 100 | 14.1 | 1.00x | 2.88x | 24 | 1.05, 1.11 | 1.07, 1.13 |

The excess in *written* is 0.2 to 0.3 MiB a node in every row, which is a large part only because the arrays are small.
Repair ended 0.3 s after the two nodes were retired. Neither this nor its effect on jobs has been timed on large data.

Eleven appended versions took 14.1 MB before a drain and a repair. Afterwards they took 51.8 MB with plain copying, and
14.1 MB once filling linked the bricks and inherited the tiles that the node had already.

## The leader's cost

For 1,000 nodes and 40,000 groups, in a lightly optimised build on a busy machine, one round of planning took:

| Idle | Two nodes lost | While they are repaired | After all restart | 100 nodes join |
|---|---|---|---|---|
| 0.02 ms | 151 ms, once | 3 ms | 41 ms | 248 ms for 256 moves |

The last was 1.9 s at first, longer than the leader's lease, because each move weighed the fullest nodes of every array.
Trying the fullest in total first gives as even a result.

## Wrong guesses

- **That a group is always small enough to move.** A workstation has one group, so a second node got nothing. Groups are now
  split when a new node is far short of its share.
- **That a group's size is its size on disk.** Shared bricks count once a version, so room is now scaled to match.

## What the simulator found

Its operator drains, undoes, removes and replaces nodes during the usual faults. A watcher reads the disks five times a
second, and fails the run if any shard has fewer than three whole copies, less the nodes whose disks were harmed. Of 100
seeds, 71 caught a planted move that let go first, and 24 a moving group that took new shards.

| Found | Mended by |
|---|---|
| A job that resumed during a deletion left bricks in the index without files. When the shard moved back, the node vouched for it, and **a copy was lost** (seeds 1628 and 2900 at 80872fd) | Filling opens each brick |
| A second seal's failed sync removed a page that the catalog counted (1113 at 07e1ebb) | That is reported as damage |
| A drained node stayed out of the catalog, which was left with four voters (1632 at 80872fd) | It votes while fewer than five others remain |
| A coordinator failed its job if its keepers came back just as it gave up. This was read from a log, and not reproduced | It passes the job on |

After those changes, seeds 1,000 to 3,499 ran at f696d70. None lost a copy, and five failed:

| Seeds | Failure |
|---|---|
| 1097, 1672, 2247 | With 16 MiB a node and one paused for good, a job never ended. They pass if a keeper's reply gives its memory back before it has left |
| 2968 | An upload failed while one node was muted. It also passes with that change, but only by timing: [its cause](simulation.md#bugs-found) was another |
| 3237 | A repeated request was refused. In a like seed, that was an edit whose base had been purged |
