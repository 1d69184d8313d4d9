# The rules for relief, at c0a830c6

These are the thresholds by which a job moved work off a slow node. They stood in the manual, which now says only what an operator sees, since they change with each tuning.
[scheduler.md](scheduler.md) has the reason for each, and the present values are the constants in `crates/engine/src/coordinator/tally/`.

Up to ten times a second, the coordinator predicts when each node will finish, from the cells and the stored bytes that it has left, and how fast it has lately worked.
A node is *late* if it would outlast the median node by 15% of the job, and by twice as much as the slowest quarter of the nodes begins to. Unless it has stopped, it must also be 0.8 s behind already, and twice as far as that quarter, and must have seemed late for as long as two bricks take. A node that is 15% of the job behind already need only be later than that quarter has ever seemed.
A substitute then computes one of its shards, provided that both it and the nodes that send it the source would still finish sooner. In a rerun, that counts all the work that the late node would have reused.
That is repeated, for the latest node first, until it no longer shortens the job. The substitute draws on each sender as fast as that gives. The late node does those shards last, and whichever of the two finishes first stops the other. Substitutes hand their shards back after the commit, and that waits up to ten minutes for the node to have no large job.

| Case | What happens |
|---|---|
| A node is slower than the others from the start | Its shards begin to move after a quarter of the job, to as many nodes as possible |
| A node slows down or recovers in mid-job | Speeds are averaged over half of the time so far, so work moves a little later. A single stall counts only for the time that it has cost |
| A node's disk stalls, or its report is overdue | It counts as stopped after about 0.2 s in a small job, and 2 s in a large one |
| The job is a reduction | Its work is three votes on each brick's total, and those move one at a time. While a node's queue of them would outlast the median node's by a quarter of the job, other nodes borrow its bricks from the front of that queue, and it works from the back |
| The job imports or generates an array | Shards move only off a node with under a fifth of the usual speed that is 4 s behind, since later jobs want the array evenly spread |
| A slow node has a place in a stripe | It loses its places only if it would add a third to the job, since its stripe then gives way to copies |

Other nodes also stop asking a node for totals and stored bytes while it has under about half the median node's speed, or its link carries under a sixteenth of the usual rate.
They still ask it where no quicker node has the answer at hand, as for its vote on a stored rim, unless it has all but stopped.
