# Moving a late node's votes, one at a time

**Problem.** A mean over time on 300 machines of unlike speeds took 32 s, where the median machine needed 10. It counted 941 hedges.

**None of this is in the product.** Withdrawing is at 6ffe084f, deferring is at f4737bc6, and the commit after that removed both, with the changes to pings and overload.
The figures below are from before [the one supply](supply.md). With it, the simulated mean took 1.63 s on equal nodes and 4.85 s with four at a third, although 6% of the votes moved. That failed the design's own test.
The cause was not traced, and the supply alone was not timed. A guess is that all three voters wait for the stretches that the slow replica is dealt, so that no vote looks late. Every other script passed, but for one that failed before.

## The cause

Each brick's total needs three votes, and its three replicas give them. So a slow replica holds up all its bricks, and the only remedy is a spare that borrows the source.
Spares were asked when the coordinator called a node slow. That verdict was all or nothing.

- A node at a third of the speed often got no verdict, and kept all its votes. In the simulator, four such nodes among 24 moved no vote, and the mean took 1.64 times as long as on equal nodes.
- A verdict moved every vote that was queued at the node, at once, and the node went on making them too. One node has about 200 votes in that job, so 941 hedges would be four or five verdicts. That run was not traced, so this is a guess.

## Options

| Option | Judgement |
|---|---|
| Time each peer's answers | An asker has few calls to each peer, and their time is that of a queue |
| Each node forecasts its backlog, and sheds the excess | A rate from the first few passes is wrong by a factor of two, and shedding cannot be undone. Not built |
| Ask a spare whenever a vote is late | A late node works on its oldest passes, which are just those that spares have. All its work would be wasted. Not built |
| Withdraw a late pass unless it has begun | Built first. It lost on slow links, as below |
| **Defer a late pass to the end of the queue, and ask a spare too** | Whichever node comes to it first votes |

The measure needs no forecast. Once two replicas have voted, the third is late by a known time. The margin is 0.15 s, plus the longer of two passes or an eighth of the time that the others took.
So a node gives up only the work that it has already fallen behind with, from the start of the job and spread over all spares. A late author gives way to the next replica, whose own finding is made already.

## Figures

A mean on 24 simulated nodes, with 20 bricks a node and links that cost nothing, in virtual seconds. These are single runs.

| | Equal | One at a third | Four at a third | One at a tenth | Spread over a factor of three |
|---|---|---|---|---|---|
| Verdicts | 2.95 | 4.25 | 4.85 | 3.40 | 4.25 |
| Withdrawing | 2.95 | 3.35 | 3.65 | 2.99 | 3.35 |
| **Deferring** | 2.95 | | 3.95 | | 3.95 |

**The simulator hid the cost of links.** These are seconds for a mean on the rig, with 24 nodes and disks of 30 MB/s, three runs each in turn. The results were checked only by the job's own votes.

| | `flash`, equal | `flash`, uneven | `half`, uneven |
|---|---|---|---|
| Verdicts | 7.9 7.9 7.8 | 16.6 14.8 13.3 | 20.6 11.7 8.5 |
| Withdrawing | **11.9 12.3 13.1** | 19.0 18.4 25.1 | 9.3 8.5 10.0 |
| Verdicts, in a second series | 7.8 7.8 7.8 | 17.1 13.2 15.7 | |
| **Deferring** | 8.4 7.8 7.7 | 13.5 17.1 15.1 | Not measured |

On equal nodes only about seven bricks moved. But a brick takes over 2 s to cross such a link, and its own replica, which would have come to it within a second, was no longer allowed to.
The margin grew with the time that spares had taken, which did not help, since the first moves were the harmful ones.
Three changes followed, which were measured together. A pass is deferred and not dropped. An author lends to two spares at a time. Borrowed passes have turns of their own, so they leave no disk idle.
That ended the loss on equal nodes, and gave back part of the gain in the simulator. The limit of two spares is the likely cause, and was not varied.

**On `flash` with uneven nodes, deferring gains nothing: a mean still takes about twice its time on equal nodes.** It sends a fifth less. A link there carries a tenth of what a disk reads, and each moved vote needs a whole brick.
An author is also the only lender, where the other sound replica could lend half. The run on 300 machines has not been repeated.

## Stalled disks, and many troubled peers

A stalled node may never reach its queue, and askers must leave it too. A ping's answer now has the age of the node's oldest disk call. The asker compares that with its own and its other peers' worst calls.

Four slow or silent peers used to mean overload, which stretched every timeout and held hedges back, even among hundreds. It now takes more than a quarter of the peers that a node has pinged in the last minute, and still at least four.
Only unit tests show this. It has not been tried on an overloaded cluster of 1,000.

## What is left

- **A scan's totals still follow the coordinator's list of nodes that are behind.** They have no witness, so there are no two votes to measure the third against. One idea is that a node declines a total whose brick is far beyond the head of its queue. Another is to ask a replica that has already made the brick.
- **Small jobs follow that list too.** Without it, a chain beside a paused node took 1.06 s where the bound is 0.56, since each node had to find the silence for itself.
- On equal but erratic simulated nodes, 2% of a mean's votes were asked of spares. They do not count as `hedges` unless the late pass had begun.
- A boundary's deferred pass is still made in the end, since other nodes may want it. Nobody waits for it.
- Stencils and climatologies use the same rule, but were not timed on uneven nodes.
