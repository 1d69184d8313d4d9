# Restarts during a job with parity

**Problem.** Restarting twelve nodes in turn made a cumsum take 3.3 to 3.9 times as long. A keeper's first refused call dissolved its stripe, a holder's named four substitutes, and a job's third coordinator made copies of everything.

| Option | Judgement |
|---|---|
| Replace a keeper | Not built. The new one takes in a whole stripe's source beside its own, which [was calculated](parity-speed.md#two-nodes-killed) to cost more than dissolving |
| Wait for a node that says that it is stopping | Not built. The news must outrun the refused call, the coordinator may be the node that stops, and a crash would gain nothing |
| **Wait for any node, by the stage's length** (`coordinator/tally/absences.rs`) | Kept. It needs no diagnosis. A stage of under 10 s waits for nobody, one of 35 s waits 5 s, and a longer one 5 s and a hundredth of its length. A node is waited for twice at most |

A keeper that returns takes up its finished rows from the run's logbook. Any coordinator goes on with the stripes, or plans them if they were not begun, unless the job has lost two with no progress between.
**The price** is that wait, when a node is really dead. No test has a holder restart with more than a window of stretches behind it, so the way out of that is untried.

## What the rig showed

These are single runs of debug builds at loads of 30 to 105, with disks and links of 5 MB/s, and a 16th of each output checked. A healthy job takes 35 to 39 s, reads 1.1 sources and writes 1.47 outputs.

| With each change added | Seconds | Sources read | Outputs written | Stripes dissolved |
|---|---|---|---|---|
| Before, with a release build | 119 140 | | 4.6 5.6 | |
| The tally waits, and keepers take up their rows | 81 | 4.3 | 2.0 | 1 |
| Keepers wait for their holder too | 87 139 | 4.1 6.5 | 2.0 3.7 | 1; 3 |
| A node with a full but sound disk is not slow | 70 | 3.2 | 2.0 | 1 |
| **And it must be slow for a while** | **58** | 1.9 | 1.6 | 0 |

So the job takes 1.5 to 1.65 times as long as a healthy one, where the target is 1.4.

- **Keepers borrowed from the other replicas** the moment that their holder stopped, each for itself and a whole window at a time. They have seven other members to go on with, so they now wait as long as the coordinator does.
- **A holder kept a restarted keeper's stretches for voters that had passed them,** waited 2 s, and then read for each of the three apart. It now remembers who has had what. A holder that has itself restarted knows nothing,
  and finds out when it and a keeper each wait for what the other has had.
- **Holders that read again for a keeper were called slow.** A node's speed counted the bytes that it fetched, which take none of its own time, so a full disk looked like a poor one. That sent everybody round it, and dissolved its stripe. It hid the gain of the row before.
- **A node is really slow just after its restart,** while it opens its bricks. So a long stage gives up a node's stripes only once it has been slow for as long as an absent one is waited for.

In the simulator, where a shard has 16 bricks, eight restarts in turn take under 1.4 times the healthy job, with no substitute.

## What stands in the way

**A row is the least that a keeper can take up.** The rig's shards have two or three bricks, so a keeper's first row ends halfway through the job, and a restart loses up to half of all that its link has brought.
Its holders must read that again. A lab's shards have hundreds of bricks, and lose a few seconds. To do better on small arrays, the sums that a keeper has already written would need a record of their own.
