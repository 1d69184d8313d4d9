# Judging a node against its peers

**Problem.** One slow disk cost far more than a dead node. On the rig a cumsum took 19 s healthy, 77 s with one disk at a tenth of its rate, and 30 s with one that stalled.
A substitute came only after 3 s plus four times the quickest replica's time. The same fixed 3 s also fired in healthy jobs, whose totals merely queued: a long mean read six copies
where it needs three. A stalled disk put small jobs' p99 at 3.5 to 4.2 s. A very slow node never finished, so its pace was never measured.

## What to measure

| Option | Judgement. Only the last was built |
|---|---|
| Bricks finished | A slow node's halos and totals hold all the others to its own speed |
| The time that each call takes | In a long job that is the length of a queue, and on 300 nodes an asker has few calls to each peer |
| A disk's rate in its heartbeats | They come every 3 s on 300 nodes, and say nothing of how much work is left |
| One rate for all of a node's work | With shared reading, the voter that reads for the others looks slow |
| **Bytes for each busy second, of the disk and of the cores apart, in the reports that a coordinator has anyway** | |

The disk's meter counts all jobs, so that one job cannot make the disk look slow to another. A low rate counts only while the stage is waiting for that resource.

## Two remedies

*Going round* a node costs little, so it follows the verdict at once. *Replacing* it makes twelve shards again, so it waits for a projected finish a fifth later than the others'.
The slow node keeps its tasks and is still asked for its votes, which is how its recovery shows.

A late call in a stage is now hedged, or sent again, only once no node has worked for 2 s. Each node may make eight such hedges, and earns one a second.
The old rule for shards remains for what no meter sees, such as a slow link. It now starts from the median node's time, since one quick shard had caused substitutes in healthy jobs.

## Figures

These are **single runs** of a debug build on the rig's `even`, at a quarter of its size and rates, with an eighth of each output checked. Other work kept the machine's load between 100 and 160.
Each cell has the seconds before and after the mends below. None includes the last of those, and the parts were not timed by themselves.

| | Healthy | One disk at a tenth | At a quarter | A disk stalls | Slow cores |
|---|---|---|---|---|---|
| cumsum | 14.6, 15.0 | 19.3, 19.8 | 23.3, 19.4 | 18.3, 22.0 | 43.6, 21.4 |
| mean | 7.1, **16.3** | 11.0, 12.0 | 11.4, **17.2** | 8.4, 13.8 | 26.9 before |
| smooth | 17.0, 16.0 | 20.5 before | | 22.6 before | |

At full size, before the mends, a cumsum took 12.0 s healthy and 19.7 s with the slow disk. It read 2.2 sources against 1.1, of which borrowing explains a quarter.

Ten small jobs a second on 12 nodes had a p99 of 0.19 s as a disk stalled, 0.35 s as a node was paused, and 0.60 s with a disk at a tenth. Each is one run, before the mends and the client's hedge.
In the simulator, a healthy job of over three minutes has no hedge and no substitute.

With all the mends, at a load of 130 to 250, a healthy cumsum took 13.7 s and a smoothing 14.4 s, with no hedge. With the slow disk, the cumsum took 21.5 s, and a mean 15.3 s.
**Healthy means still took 15.0 and 21.5 s,** with 166 and 621 hedges, and nine substitutes in the second. Their nodes were briefly taken to have stopped. A mean with a disk at a quarter took 18.1 s, and went round no node.
Small jobs' p99 was 0.42 s with a stall. With a pause it was 0.36 s, but **3.8 and 9.1 s** in two runs beside two rigs and a build, which were slow before the pause too.

## What went wrong

- **A window of a fixed 1.5 s.** In the simulator, with disks that take a second over each write, healthy nodes were found slow several times a second. The window is now at least three of the median node's longest calls.
- **Waiting for three bricks before comparing rates** found a slow disk after 4.3 s in a cumsum, and 6 s in a smoothing. With 8 MiB as the other condition, it takes 1.3 to 1.6 s.
- **Peers that had just begun counted as idle,** so a large job had a small job's patience for its first half second. A verdict that lasted 60 ms moved every queued call, which was 319 hedges.
- **Reads ahead were taken off the time on the cores,** which flattered the nodes that read. With that, and a bar of 40%, a healthy mean on a machine at a load of 136 got twelve substitutes.
- **Syncs counted as busy time.** On a jammed disk that all nodes shared, those with few calls open looked slow, and a healthy scan along longitude got 24 substitutes. It took 30 s, and then 14.
- **Going round is not always cheap.** A mean queues all its votes at the start, so a wrong verdict of under a second moved 670 of them. That is the table's 16.3. A verdict must now last before it counts.
- **A first ping queues behind cells,** so a large job's work now waits for the second before it hedges.

## False verdicts on a busy machine

With four rigs on one real disk, healthy jobs named up to 49 substitutes. Every node's disk was then erratic, and among twelve such nodes one is always far behind the median.
The simulator shows the same if each disk takes one to four times as long as usual, and stalls every few seconds for up to 5 s. These are six seeds of a cumsum, and each row adds to the one before.

| Rule | Substitutes | Hedges | Seconds |
|---|---|---|---|
| Compare with the median | 62 51 37 71 65 50 | 165 47 20 77 182 140 | 48 55 48 44 45 51 |
| Also stand apart from the third worst node, in rate and in the longest call of the last minute | 12 22 0 0 0 0 | 11 9 0 0 0 0 | 39 50 38 34 34 38 |
| Name no substitute until a fifth is lost, or the others are 70% done | 12 0 0 0 0 0 | 0 0 0 0 0 0 | 37 33 38 34 34 38 |

The last two rows also asked spare witnesses later, which is described below. In the first seed one disk was found to do a third of the median's rate, and was replaced 8 s later.

**The prices.** Three slow nodes in twelve now hide each other. And a stall that ends just short of a fifth is waited out: one of 2.5 s in a job of 9.6 s cost 2.4 s, against 1.6 s with substitutes.
In a longer job the same stall took 21.3 s without substitutes, and 21.5 s with twelve. A stage with stripes does not wait, since its nodes keep step, and a slow one holds all the others up.

**What is left.** On the rig, with compilers on its cores, three means took 13 to 28 s with no verdict. The job that generated one source found five nodes' cores slow, and named four substitutes.
Nodes whose threads get no time are slow, whatever the reason. A small job on disks that take a second over each call still finds the first two nodes that call theirs slow, for a moment.

## Cancelling the loser

A witness now drops a reduction's total once no author waits for it (`Until::Unwanted`). In the simulator a mean makes 2,304 totals, and one disk stalls for 3.5 s of its 29. The simulator passes on only half of all cancellations.

| | Further totals made | Seconds |
|---|---|---|
| Before | 35 | 31.9 |
| **The loser is cancelled** | 22 | 31.9 |
| Instead, an author asks a spare only once its own total is made | 32 | 31.9 |
| Both | 17 | 31.8 |

Asking later gained too little, and made more calls count as hedges, so those few lines were not committed. A scan's totals and a stencil's boundaries are never cancelled, since other nodes will want them.
Nor is the loser of a race for a shard, which was not built. With the wait above, that should nearly always be the slow node. Its work shows when it has recovered, and its copy saves a move.

## With parity

A keeper took each stretch from its holder's relay, and waited up to 5 s for it, even once that holder had been found slow and replaced. A row needs every member, so one disk held up each stripe that it was in.
Keepers now go to another copy as soon as the holder is slow, and a holder whose window is full leaves a slow keeper behind. The simulator's shards never fill a window, so the second has no figure.
These are multiples of a healthy cumsum's 7.2 s, on 12 simulated nodes, whose links cost nothing.

| | A disk at a quarter | At a tenth | A stall | A small job beside a paused node |
|---|---|---|---|---|
| Before | 3.89 | 9.70 | 3.89 | 5.04 s |
| **Going round the holder** | 1.33 | 1.33 | 1.34 | 0.44 s |

That is 20 substitutes: four for the shards that the slow node holds, and two for each member of the stripe that it keeps, which dissolves.

**Letting the slow disk keep its parity** saves sixteen of those, if its node sets aside the shards that it holds. It is at 347f8365, and 58cccaf4 removed it, since it won only in a narrow range.

| The disk's rate | A half | A quarter | A sixth | A tenth |
|---|---|---|---|---|
| **The stripe dissolves** | 1.64 | 1.33 | 1.33 | 1.33 |
| The keeper goes on | 1.64 | 1.74 | 2.50 | |
| And sets its shards aside | 1.64 | 1.13 | 1.34 | 2.12 |

The disk at half its rate was found slow only after 9.2 s. Why is not known.

## On the rig, with those mends

These are **single runs** of a debug build on `even`, at full size, with a 64th of each cumsum checked. The rig had eight cores, which it shared with compilers. No healthy run had a substitute or a hedge.

| Seconds | Healthy | A disk at a tenth | At a quarter | A stall after 3 s |
|---|---|---|---|---|
| cumsum, copies | 11.3 | 14.1 (1.24x) | | 15.4 (1.36x) |
| mean | 6.4 | 8.4 (1.32x) | | |
| cumsum, parity | 8.2 | 12.2 (1.49x) | 12.1 (1.48x) | 11.7 (1.43x) |
| The same, on a striped source | 8.4 | **74.4** | | |

Parity misses its multiples, but is still quicker than copies with the same fault. The simulator had given 1.33 for the last row, and 1.40 for a mean on a striped source.
The likely cause of the 74 s is that a reader gave a member's holder 3 s for every run before it rebuilt, even if that holder was known to be slow. Giving it 0.3 s brought that to 26 s, and [rebuilding once for all the voters](pool.md) to 14.

## Slow cores that keep up

Among twelve real one-core machines, one had about half the CPU, but read its disk at the full rate. Every job gave it a pace of 0.3, and replaced it. A cumsum with parity took 12.5 s and a smoothing 22 s, against 9.2 and 10.7 on machines with no such verdict.
The projection divided a sound node's time for a brick by that pace, although sound nodes' cores are partly idle. A node that its cores hold up is now replaced only if its finished bricks also show it to be a fifth late, or half with stripes.
Only a unit test shows this. Workers still go round such a node, which costs some second reading.

## Small jobs' p99

Milliseconds for ten one-brick jobs a second on the rig's `even`, in two runs of 180 and 150 jobs, at loads of about 80 and 150. The fault came after 4 s, and every answer was checked.

| | A disk stalls | A node is paused | The leader is paused | The leader is killed |
|---|---|---|---|---|
| p99 | 187, 171 | 391, 355 | 450, 593 | 381, 387 |
| The longest | 252, 279 | 575, 542 | 744, 907 | 431, 775 |

## What to do next

[Later work](sick-stripes.md) built the second of these, and most of the fourth and the sixth.

1. **Read less beside a slow node.** A substitute borrows from a replica's disk, and should share its reading. Why the others also share less is not known. Move a slow node's queued votes a few at a time, too.
2. **Cancel the loser of a race for a shard.** A worker has no way to stop one task. In one trace, a slow keeper of a dissolved stripe went on to take all 285 MB of its source.
3. **Leave a slow node the shards that it can finish.** That needs the same. Twelve shards over eleven nodes give one of them two, which alone is 1.17 times the healthy time.
4. **Remember between jobs.** Each job finds the node again, stripes are planned with no regard to it, and reads outside jobs avoid it only for 2 s after one. `status` names it only once a large job has committed.
5. **Judge a mean's cores.** Their rate counts only work on the output, of which a mean has almost none.
6. **Measure links.** A slow link still waits for the old rule. A paused node under a forwarder is found only by its silence, and a paused coordinator only by the catalog.
