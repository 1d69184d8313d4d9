# Moving a late node's votes, one at a time

**Problem.** A mean over time on 300 machines of unlike speeds took 32 s, where the median machine needed 10. It counted 941 hedges.

**The third design is in the product:** [both ends of the queue](#both-ends-of-the-queue), with [only the late part](#only-the-late-part) moving. Withdrawing is at 6ffe084f, deferring is at f4737bc6, and the commit after that removed both.
Their figures are from before [the one supply](supply.md).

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

## Why deferring failed its test

With the supply, its simulated mean took 1.63 s on equal nodes and 4.85 s with four at a third. Two things in the simulator were unlike the machines in question. That design was not run again, so which of them mattered more is not known.

- Only shared reading took a simulated disk any time, so the test forced sharing on. All three voters then wait for the stretches that the slow one is dealt. On flash nobody shares. A machine can now be given a rate of reading.
- The simulated network drops only half of the handlers whose callers have given up, and the real one drops all. So half of the votes that had moved stayed in the slow node's queue. This also hid the third design's gain at first.

## Both ends of the queue

Each node reports how long its queue of passes will take, at its recent pace. The coordinator names those that would outlast the median node by a quarter of the stage, and that list is replaced with every poll.
An author that has made its own pass asks a spare in place of a late witness. So spares take the late node's queue from the front, as fast as the others go. The late node turns round and works from the back.
Nothing is made twice until they meet, nothing is dropped, and no call is needed to defer a pass. Once enough has moved, the node is no longer late, and the moves stop.

It is the scheduler's rule with a brick as the unit, but it does not use the scheduler's forecast, which counts cells of shards. A queue's length needs no model of the links either: if they are slow, the late node simply gets further.

These are virtual seconds for a mean on 24 nodes with 96 bricks each, in single runs. A link carries a quarter of what a disk reads, which is about the ratio of a pass to a brick's transfer on the 300 machines.
The first row is calculated. In the second, spares already wait for the author's pass.

| | Equal | One at 0.6 | Four at a third | One at a tenth | Spread over a factor of three |
|---|---|---|---|---|---|
| Nothing moves | 6.0 | 10 | 18 | 60 | 18 |
| The list of slow nodes alone | 6.18 | 7.45 | 9.95 | 7.20 | 10.3 |
| Late by 8% of the stage | 6.31 | 6.94 | 9.74 | 7.34 | 9.93 |
| By 15% | 6.18 | 6.51 | 8.75 | 6.82 | 9.20 |
| **By 25%** | 6.18 | 6.50 | 8.67 | 6.82 | 8.45 |
| By 15%, with links that cost nothing | 6.17 | 6.42 | 7.43 | 6.69 | 7.81 |
| The list alone, with links of a twelfth | 6.23 | 9.14 | 18.6 | 11.0 | 15.3 |
| By 15%, with those links | 6.48 | 7.46 | 15.5 | 13.7 | 14.0 |

**A wrong guess** was that a closer tolerance would finish sooner. It names sound nodes, which then neither lend nor stand in, and whose front votes all move until the next report.

Those figures are from before one of the simulator's tests showed that equal but erratic nodes were named early in a stage, with 831 hedges.
A late node must now also be slower than chance allows for the number of its passes, once the median node has made eight.

## Only the late part

**Problem.** With that design a mean took 16 s on 90 machines, where a cumsum of the same array took 8. Its columns are local, so it should send next to nothing.
The median machine took 15 s of that. It spent 12% of its cores computing, and 53% on messages and tunnels. The links carried 80 GB, and there were 16,000 hedges.

**Cause.** A pass takes a machine 7 ms. Moving it sends 13 MB, at 4.3 CPU seconds a GB at each end, which is the CPU of eight passes. A node that was named gave up every vote that the others came to,
however little it was late by, until a later report cleared it. Lending and borrowing then made other nodes late. By the bytes, 13% of the votes moved, and the disks' 3.25 readings suggest that most of those were made twice.
The simulator charges nothing for sending, and so showed none of this.

**A wrong guess** was the list of slow nodes, which also moved all of a node's votes. The coordinator's log has only one and three such verdicts in the two means. Such a node now keeps its votes all the same, unless it has stalled.

**The change.** The coordinator names a part for each late node, and each brick draws a number that says whether it is in that part. The node leaves just those to the end. All the parts together are at most
a fiftieth of the cluster's passes, or two nodes' worth, and the latest nodes come first.

These are virtual seconds and the share of votes that moved, in the simulation above. Sending costs no CPU there, so they show only that little relief is lost. Equal nodes take 6.17 and move nothing.

| A late node gives up | Four at a half | Six at 0.45 | Four at a third | One at a tenth | Spread over a factor of three |
|---|---|---|---|---|---|
| All, while it is named | 8.10; 4.5% | 10.3; 5.8% | 9.76; 5.8% | 7.58; 3.0% | 9.07; 5.8% |
| Just enough to be no longer late | 9.47; 3.8% | 10.7; 4.6% | 10.7; 5.5% | 8.65; 2.9% | 9.48; 5.2% |
| Enough to be left with 0.6 of that lag | 8.41; 3.9% | 11.1; 5.2% | 10.1; 5.7% | 8.65; 2.9% | 9.06; 5.6% |
| **With 0.3 of it** | 8.16; 3.8% | 10.6; 5.1% | 10.8; 5.8% | 7.61; 2.9% | 8.70; 5.8% |
| The same, with up to four nodes' worth | 8.24; 4.2% | 10.1; 5.8% | 9.31; 5.7% | 7.61; 2.9% | 8.78; 5.7% |

The first row is the old rule in the new code, which has no list of slow nodes and leaves a pass at the back once it is there. The old code took 8.67, 6.82 and 8.45 in the last three columns, so slow nodes now cost a little more where links are free.

Two other costs were found by reading, and were not timed alone. Each of a node's 512 waiting passes was woken whenever one left the line, and all 512 bricks were opened at the start.
Now only the first in a line is woken, and twice as many bricks are open as are being added up.

## Two spares at a time

**Problem.** With that change, the median of 300 machines had read all its bricks after 5.2 s, where it took 13. But the job took 35 s, against 25 for 0.5.0 on the same machines, whose fullest held 1.64 times the median.
Spares borrowed 75 GB, and one machine was still lending at the end, having sent 4 GB.

**Cause, as the log suggests.** A late node shares its shards with only a few partners, and all that moves must cross their links, at a tenth of a disk's rate. Hundreds of spares were asked at once, and no request was withdrawn.
The lenders then worked at a third of their speed, were called slow, and had their own votes moved. The bound on all parts together does not see a single link.

**The change.** In a job that is not small, an author has two spares borrowing at a time, so each vote moves only when there is room for it. An author that is late itself all but stops asking. This has not run at full size.

## Slow is not stalled

**Problem.** On 300 machines, cumsums with about 225 substitutes counted from 1,200 to 14,000 hedges, and one with 469 counted 62,000. Their times followed the hedges. A smoothing counted 150,000, and sent 347 GB.

One list named both the nodes at half speed and those that had stopped, and everything went round both. Two costs of that were found by reading, and were not reproduced.

- A borrower whose three lenders were all on the list had no sound one. Its fallback then asked all three for every stretch, which is 2,000 hedges a shard.
  With 70 nodes of 300 called slow, as in the worst run, about 25 of 469 substitutes would have had such lenders, which accounts for 50,000.
- A slow witness of a stored rim only looks up a hash. The spare that took its place borrowed the whole brick, for every brick of every slow node.

A node is now *stalled* if its disk, its link or its reports have all but stopped, or it has under 15% of the usual speed. Only that makes a borrower or a rim's author give up on it. One slow peer is never hedged by another.

## Many troubled peers

Four slow or silent peers used to mean overload, which stretched every timeout and held hedges back, even among hundreds. It now takes over a quarter of the peers that a node knows, between four and thirteen.
A quarter of those that it had lately pinged was tried with deferring. But a node pings mostly the troubled ones, and one that knows hundreds may never wait for a quarter of them at once.
Only unit tests show this. It has not been tried on an overloaded cluster of 1,000.

The age of a node's oldest disk call was also put in the answer to a ping. That is not back, since jobs have it from the coordinator's list.

## What is left

- **A scan's totals and a stencil's boundaries follow only the list of slow nodes.** Their passes are paced by the output, whose shards the scheduler moves.
- A queue shows only the passes that have been asked for, which in a long column is not all of them.
- A spare can now borrow a whole column for a large total, as a climatology has. That has not been timed.
