# One scheduler

**Problem.** On 300 machines, half had finished a cumsum after 7.3 s, and the job took 23 to 36 s. Every replica had to finish its share unless it crossed a threshold for a slow disk, slow cores or a slow link,
and a node at half speed crossed none. A dead node's shards [waited for the job's end](bugs/140-dead-nodes-shards-waited.md). Where links are a tenth of the disks, borrowing one shard takes half a job, so a move that starts late is useless.

## The race

`benchmarks/scheduler_model.py` is a fluid model with twelve tasks on each node, the ring's replica sets, and links that carry one shard's source in 47% of a job. All designs use one rule, and differ in what moves.

| Design | A node's order | What moves |
|---|---|---|
| None | All its shards together | A dead node's shard, once it has a vote |
| Whole | Four shards at a time | The shard with the most left, which is usually unstarted |
| Segments | All together | The rest of a shard. The newcomer copies what is agreed |
| **Aside** | All together | A whole shard, which the late node then does last |

These are multiples of a usual node's time. Each is the mean of eight seeds for 24 nodes, and of two for 300. Unlike nodes have a sixth at 0.3 to 0.7 of the usual speed, and changing ones are dealt again at each 30% of the job. Two are killed at 30% or 80%.

| Nodes, job | Design | Unlike | Changing | Killed early | Killed late |
|---|---|---|---|---|---|
| 24, 10 s | None | 3.09 | 1.40 | 1.98 | 1.98 |
| | Whole | 1.12 | 1.33 | 1.38 | 1.60 |
| | Segments | 1.14 | 1.34 | 1.20 | 1.51 |
| | **Aside** | 1.15 | 1.36 | 1.38 | 1.88 |
| 24, 600 s | Whole | 1.12 | 1.33 | 1.31 | 1.51 |
| | Segments | 1.14 | 1.34 | 1.17 | 1.40 |
| | **Aside** | 1.15 | 1.36 | 1.32 | 1.80 |
| 300, 10 s | None | 3.08 | 1.51 | 1.75 | 1.75 |
| | Whole | 1.10 | 1.47 | 1.23 | 1.50 |
| | Segments | 1.16 | 1.42 | 1.12 | 1.31 |
| | **Aside** | 1.16 | 1.53 | 1.22 | 1.63 |
| 300, 600 s | Whole | 1.10 | 1.47 | 1.19 | 1.42 |
| | Segments | 1.16 | 1.44 | 1.09 | 1.23 |
| | **Aside** | 1.16 | 1.53 | 1.19 | 1.55 |

Equal nodes took 1.04 in all, and nothing moved. A job's length hardly matters, since its shards grow with it.

**Aside was built, although it wins no column.** It is within 0.06 of the best for unlike nodes. The model charges the others nothing for what they break: a few shards at a time puts a brick's voters out of step, which ends shared reading and
needs a new order for scans that cross shards, and segments need a new unit of voting. With aside, every replica keeps its task, so a wrong forecast loses no vote, and healthy jobs run exactly as before.
**Its price is a late death:** all twelve shards start again, where segments would gain 0.3 to 0.4. No design follows speeds that change several times in a job, on such links.

## What went wrong while building it

The simulator's figures are from before the rig's mends, and for 16 nodes whose links carry a shard in a quarter of a job (`scheduling.rs`), unless they name another test.

| Rule | Result |
|---|---|
| A borrowed brick takes one of the node's ordinary turns | Four of them held all the turns while they waited for the link. With turns of their own, two deaths cost 17.3 s against 19.1, on links of half that rate |
| Each borrower's link is judged from its first report | No byte had come yet, so every shard was taken back at once. Unlike nodes took 1.78. With links judged together, and only after a while, 1.14. With no moves they take 2.96 |
| A low rate is expected to last for 0.5, 1 or 2 times the stage's age | 1.49, 1.22 and 1.14 for unlike nodes, and about 1.37 each for changing ones, which take 1.51 with no moves |
| A quick node is trusted to stay quick | It took three shards in a row, and was then relieved of its own |
| A lag counts from the stage's start | Five small jobs at once on erratic nodes named 1,005 substitutes. A lag now counts only beyond the time that the median node took over its first brick |
| A striped shard may move like any other | It cannot be set aside, so each move only added work: 1.43 beside a stalled disk, against a limit of 1.4 |
| Any late keeper gives up its stripe | One that only waited for a slow sender dissolved it. It must now be slow itself |
| **A node's rate is the cells that it makes in a second** | Right in the simulator, and wrong on the rig. There totals cross bricks, a shard has three, and a node's output mostly shows whom it has waited for. Equal nodes got 74 substitutes, which filled the links, and took 105 s (a debug build, on a machine at a load of 100) |

## On the rig

These are **single runs of a cumsum, with a debug build, on a machine at a load of 60 to 195.** The rig was `flash` with 24 nodes, at a quarter of the size and of the rates, and a 64th of each output was checked and right.
The times say little. The logs showed each fault below, and each row adds to the one before.

| Build | Equal: seconds, substitutes | Unlike | What the log showed |
|---|---|---|---|
| 0.5.0, optimised | 23, 0 | 46, 34 | |
| The pace is bytes in a node's own time | 119, 54 | 52, 26 | The job that generated the source had named 71 substitutes, so the array was uneven and still moving. Borrowers were judged after 3 s, when they had shown almost nothing, and all shards were taken back |
| An archive moves only off a node that crawls. Links are judged later, and a sound substitute keeps its task | 34, 25 | 46, 32 | Equal nodes' paces fell under 0.85, and some under 0.6. A node's set-aside shards waited for those that it had borrowed. Borrowing took 20 s or more, where the link needs 8.5 |
| The same with `--sharing never` | | 92, 33 | Borrowing took 12 to 25 s, so shared reading is not the whole cause. The catalog's leader was lost in mid-job |
| A node is slow only as far as its bytes and its cells agree. The margin grows by one brick's time. Borrowed tasks hold no others back. Only nodes under 60% are relieved. The load was 60 | 21, 1 | 41, 24 | With two killed it took 40 s, against 48 s in 0.5.0. Their shards moved within 3 s, and most at once. Borrowers ended their own work at about 20 s, and a borrowed shard 14 to 33 s after it began |

**So the rig shows about 2.0 for unlike nodes and 1.9 for two deaths, where the targets are 1.2 and 1.3. Work moves in time, and borrowing is three times too slow.** All these runs came before [the one supply](supply.md).
Until the whole rule has been seen to leave equal nodes alone, only the nodes that workers already go round are relieved: those that have stopped, or have had under 55% of the usual speed for a while.
A bar of 60% on the forecast's own pace was tried first, and relieved a sound node in the simulator's test of shared reading over slow links.
The hidden flag `--relieve-all` lifts that, and half of the simulator's seeds run with it lifted.

Why borrowing was so slow is not known. In these builds a borrower took all of a shard from its first lender, while the forecast counts on all of them, so several borrowers may have shared one link. The supply has since changed that. Starved threads may explain the rest.

The thresholds for disks and cores became one speed, which now decides only whom workers ask first. **The verdict on links is still there,** for the same purpose: a slow sender makes other nodes late, and nothing else names it.

## What to do next

1. **Run the rig on a quiet machine,** with and without `--relieve-all`, and with `HALOCLINE_LOG=halocline_engine::coordinator=debug`, which logs each move and its forecast. Time one borrowed shard first. Remove the flag if equal nodes move under 1%.
2. **Late deaths and restarts.** A restarted node begins again, and a substitute starts from the first brick. Votes by segment would mend both. Cheaper for restarts: let a run take up the bricks that its own folder holds.
3. **A keeper is still never replaced,** and a holder's shards move only together with its parity.
4. **The first guess of the links** is a constant. The survey for parity measures them, and could supply it.
5. **The coordinator's cost.** Each tick recounts every open shard and makes the forecast afresh. `unable` walks the whole roll for each shard that has receipts.
6. **Reductions.** Their work is in totals and not in tasks, so the forecast moves none of it.
