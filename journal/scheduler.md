# One scheduler

The first half of this page is the first scheduler (40d99a6d), which 6257c828 took out. [The second half](#the-second-scheduler) is the one in the product.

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
So by default it relieved only the nodes that workers already went round: those that have stopped, or have had under 55% of the usual speed for a while.
A bar of 60% on the forecast's own pace was tried first, and relieved a sound node in the simulator's test of shared reading over slow links.
A hidden flag, `--relieve-all`, lifted that.

Why borrowing was so slow is not known. In these builds a borrower took all of a shard from its first lender, while the forecast counts on all of them, so several borrowers may have shared one link. The supply has since changed that. Starved threads may explain the rest.

The thresholds for disks and cores became one speed, which now decides only whom workers ask first. The verdict on links stayed, for the same purpose.

## The second scheduler

**Problem.** On 300 machines the first ended at 1.9 times the median machine. With `--relieve-all` it sent 130 GB, and the median machine went from 6.5 s to 9.

**A move costs about five times the CPU that it saves.** By the shares of the cores in those runs, sending one shard of 570 MB took about 4 CPU seconds at its two ends, and computing it takes 0.77. The first forecast charged only the links.

**Nodes are uneven because land takes no room, and not by their counts.** Each has 12 or 13 columns. By a calculation from the field, the ninth decile has 1.14 times the median node's bytes and the fullest 1.27, and a later run measured the same.
A column's size is not known when it is dealt. Sampling it would serve generated arrays and few others, so that was not built. The forecast now weighs each shard by its stored bytes.

### The model

`benchmarks/relief_model.py` has those machines' costs, speeds that differ threefold, and shards with land. Each row is the mean of four seeds, in multiples of a usual node's work. It gives the first scheduler's slow median.

| Design | The job | The median node | Tasks moved |
|---|---|---|---|
| No moves | 3.32 | 1.02 | 0 |
| Only links are charged, and every late node is relieved | 1.84 | 1.49 | 11.9% |
| Cores are charged too | 1.65 | 1.26 | 10.8% |
| **That, until a node cannot be helped** | 1.64 | 1.22 | 3.9% |
| The same, if all shards had equal bytes | 1.54 | 1.23 | 3.7% |
| The same, four shards at a time | 1.60 | 1.20 | 3.2% |
| **The same, with twice the shards** | 1.47 | 1.25 | 5.4% |

**No design comes near 1.3 times a node that is left alone.** An order of shards gains 0.04, so it was not built. Smaller shards gain most, so a large array now has eight a node (6e24441c).
Where a shard is one column, that halves the bricks and adds about a third to the halos. Votes by segment were not built: they would copy what is agreed, and so send more for each second of relief than an unstarted shard does.

### What went wrong

| Rule | Result |
|---|---|
| Any node that will be late is relieved | Lenders and borrowers became late in turn. Equal nodes on the rig got 14 substitutes. Now a node must be late by its own work, or be a very slow borrower |
| The tail is the last sixth of the nodes | With three slow nodes of 16, the third set the bar and kept its work: 1.27 in the simulator, against a limit of 1.25 |
| The tail begins at twice the present lag of the upper quartile | Erratic disks got 28 substitutes, against a limit of 20. The bar now keeps the highest lag that it has seen |
| A stall counts towards a node's pace | One of 2.5 s moved five shards. A lone stall now counts only as the time that it cost |
| A relieved node is named slow to all workers | On 300 machines some borrowers had no other lender, and asked all three for each stretch. Cumsums had 1,200 to 62,000 hedges, and their times followed those |
| The links' rate is all borrowed cells over all their time | Those few borrowers sank it from 0.15 to 0.05 of a node's rate. A node at a fifth of the usual speed then kept five shards for 9 s beside 290 idle ones. It is now the median, and at least the first guess once most nodes are idle |
| A late node may hand a shard back to one that was relieved earlier | It only started the shard again. That is deleted |
| A substitute at a striped shard is charged for the links, or for nothing | Each missed one of the simulator's limits, by 1% and 4%. It is now charged for its lenders' work |
| Shards return from substitutes at once | The first job after an array was generated was the slowest in two full-size runs. Returns are the likely cause, which was not shown, and now wait for large jobs to end (7b359281) |
| Voters go on sharing their reading | On the rig that kept the links full from the first second, to spare the disks a tenth. They now stop once there are substitutes, unless sharing spares more (d3bcb0aa) |

### Containment

The first scheduler started a substitute once a replica had finished any brick, so it could overtake the replicas and die first. Now it asks them about each brick, and they hurry with that shard.
Passing their progress through the coordinator would have cost two polls for each start. Waiting only after fetching the brick would hide the wait, but two nodes could then hold all their memory for each other.
The wait's cost was not measured by itself. Stripes and spare witnesses [came later](bugs/152-deadly-cell-spread.md).

### Results

On 300 machines, a20048ef took 26.3, 16.4, 10.2, 11.5 and 14.7 s for a cumsum, with the median machine at 6.3 to 6.9 s after the first. A borrowed shard took 5.2 s at the median, where its link needs 3.3.
The mends for hedges, the links' rate, handing back, returns and sharing came after that run, as did the smaller shards. [The tables](where-the-time-goes.md) have any later one.

The rig was `flash` with 24 nodes and `--disk 20`, on three cores of a machine at a load of 50 to 100. The builds took turns, twice each, and the scheduler's first figure is a further run by itself. A 32nd of each output was checked, and was right.

| Cumsum | Before: seconds | The scheduler | Its substitutes, for 288 tasks | Over equal nodes | Aim |
|---|---|---|---|---|---|
| Equal nodes | 21.0, 20.8 | 24.1, 22.4, 20.3 | 8, 7, 3 | | No slower, and under 1% moves |
| `--uneven` | 38.6, 39.4 | 31.9, 31.2, 31.5 | 32, 35, 25 | 1.4, from 1.9 | 1.2 |
| Two killed at 5 s | 43.7, 44.1 | 35.9, 40.3, 34.6 | 33, 34, 32 | 1.6, from 2.1 | 1.3 |

**All three aims are missed.** A shard takes 10 s of a link there, and two dead nodes leave 24 for 22 others, so some must borrow two: 25 s at the least. A node has only 24 bricks, so its measured pace swings by a third, and that moves work between equal nodes.
Smoothing, nodes that are short of cores, and changing speeds were not run on the rig.

## Asking for evidence

**Problem.** Equal nodes got substitutes, which [failed tests](bugs/151-brief-lags-moved-work.md) and filled slow links: in two runs on a small rig, 3 of 32 won their races. Yet a smoothing's slow machines kept their work.
Both came from trusting forecasts. A node's *lag* is how long after the median node it would end even at the usual pace. That has happened already, where a pace is a guess.

| Rule | Why | Result |
|---|---|---|
| A lag of 0.8 s, and of half a brick's time | Any busy machine has shorter ones | None of the moves in three failed tests' logs had it |
| A node must seem late for two bricks' time | With 24 bricks a node, its progress comes in lumps | With the first rule, the rig's equal nodes got 0 and 0 substitutes, where they had 8, 7 and 3 |
| A lag of twice the upper quartile's | Nodes that are all erratic | 8 and 7 substitutes in the simulator. With none, 18 and 28; with once, 18 and 16; with 1.5 times, 30 in the first. So this is noisy |
| A node that is late only as a borrower keeps its own tasks | It gave up seven of them | Not measured by itself |
| A lag of 15% of the job need only pass the highest scatter yet seen, and not twice that | On 90 machines a smoothing's early forecasts scattered by 6 s, so for the rest of the job a node had to be 12 s late | Unit tests only |
| An archive moves only for a lag of 4 s | A generation of 2.5 s moved 20 shards, and the next job took 40 s in place of 20, waiting for one to come back | Not measured by itself |
| The links' rate comes from the survey for parity, if the job made one | The guess was a part of the stage's length, which for that smoothing was a fourth of the links' rate or less | Unit tests only |

| What lost | Result |
|---|---|
| The scatter fades with the stage's age | Erratic disks got 26 to 29 substitutes, against a limit of 20 |
| The time for which a node may stand still follows its peers' whole work | A small job beside a stalled disk took 0.63 s, against a limit of 0.57 |
| The verdict on links is deleted | Stripes beside one slow sender took 116 s in place of 7. Its takers seem as slow as it does, and only the flows tell them apart. So it stays |
| Closer tolerances for [late votes](late-votes.md), and twelve other settings | A mean on unlike nodes took 8.87 to 9.38 s, against 8.92. No threshold is what holds it at 1.45 times the equal nodes' |

**On 300 machines, the first form of the last rules was too eager.** A lag then overruled all earlier scatter, a busy link was taken to carry 0.4 of its timed rate, and the lag had no need to last.
The source was uneven, with the fullest machine at 1.64 times the median. A cumsum named 1,430 substitutes and took 14.4 s, with its median machine at 9.1 s, where 0.5.0 took 24 s and 6.4.
Over half came once the median node had ended its own tasks, when the present scatter is nothing. A mean named 1,167 for shards that only waited for passes, so in a reduction another voter must now have made more of the shard.
The rules above have not run at that size.

### The rig

These are `flash` with 24 nodes and `--disk 20`, on a machine at a load of 60 to 150, with a debug build from before those last mends. A 32nd of each output was checked, and was right.

| Cumsum | Seconds in each run | Over equal nodes | Aim |
|---|---|---|---|
| Equal nodes | 21.2, 21.1, and 27.7 at the highest load | | |
| `--uneven` | 32.5, 30.6. Without the quartile's lag, 30.2 and 44.7, in turn with 78.4 and 64.5 for the build before this work | 1.5 | 1.2 |
| `--uneven --deal-every 3` | 32.6 | 1.5 | 1.25 |
| Two killed at 5 s | 36.7 at a load of 20, with an earlier build. 54.4 and 148 at the highest load | 1.7 and more | 1.3 |

**All aims are missed, and the links stand in the way.** A shard takes 6 to 12 s of a link. In the run of 36.7 s the busiest link brought 58 MB at 2 MB/s, and borrowed shards took about twice their forecast.
In the run of 148 s the source was still moving back from its own substitutes. Its two heirs rank before any forecast, so they took most of the dead nodes' shards.
Smoothing on unlike nodes, nodes that are short of cores, and rolling restarts were not run.

## The coordinator's cost

A tick takes about 6 µs for each open shard, so ticks are further apart beyond 2,000 of those. Between ticks, only the shards of which a report had news are staffed. The gain was not measured.

## What to do next

1. **Late deaths.** A substitute starts from the first brick.
2. **Busy links.** A move is charged a link's whole rate, although halos or shared reading may be using it.
3. **A mean shows the forecast no progress** until its passes end, so only its votes move.
4. **A slow keeper** is not replaced, and its stripe dissolves.
5. **Heirs** are given shards however late they will be, and the job waits for their copies.
