# Everyday jobs, against their limits

An analyst's common steps took 4 to 20 times the limit of the disks, mostly because of the planner's choices.
The jobs are in `benchmarks/rig/everyday.py`. The figures are from the [rig](rig.md), with 12 nodes whose disks and links do 20 MB/s.
Each is one run on a busy machine, so the bytes are firmer than the times. Bytes are multiples of the source's.

| Source | Job | Limits | Read | Sent | CPU, s/GiB |
|---|---|---|---|---|---|
| 64 maps of 1800 × 3600 | `coarsen` by 10 | 20.1 → 3.7 | 4.7 → 1.7 | 6.1 → 2.4 | 97 → 15 |
| | `interp` | 11.1 → 3.9 | 6.0 → 2.0 | 5.0 → 2.6 | 43 → 18 |
| | Area mean | 3.9, unchanged | 1.7 | 1.5 | 11 |
| 20 years of 180 × 320 | Climatology | 4.6 → 3.0 | 1.5 → 1.2 | 2.8 → 2.0 | 25 → 13 |
| | Monthly means | 3.2 → 3.0 | 1.3 → 1.2 | 2.1 → 2.0 | 15 → 11 |
| | Quantile over time | 4.6 → 2.3 | 3.0 → 1.8 | 0 → 1.2 | 19 → 13 |
| | Heat-wave threshold | 13.0 → 11.0 | 6.1 → 4.2 | 6.9 → 8.5 | 89 → 74 |

Other changes to reading and scheduling came between the two builds. The quantile's plan did not change, so its gain is probably theirs.
The second build had the pipelined chain described below. It lacked 98346281, which reshapes a moving stage, and 87749cb6, which fetches ahead for a column. [Later runs](#the-table-again) have both.

## Tables

A table is a reduction or a gather that a stage makes for itself. It used to read its input brick by brick, outside the shared reading, and each of three voters read it all.
It is now a pass like any other, over a sequence of bricks. A column's groups are added up in place, so a climatology sends no totals as large as its bricks.

A table's reuse key names only the bricks that it takes, and periods have a key for each slab. So a rerun after an append keeps the months that did not change, and a fixed baseline.

## `coarsen` and `interp`

Their outputs had bricks of the usual size, each of which took parts of many source bricks on other nodes. The planner now cuts the output where its source is cut (`planner/align.rs`), and reduces whole blocks at once.

## A stage that moves cells

The threshold's second stage had bricks 12 days deep, and took tiles 366 days deep. It fetched each tile 31 times. Bricks are now reshaped whenever they would fetch a tile more than twice.

## The loser: a pipelined chain

An area mean is added in a chain across a map's bricks, since its order of additions is documented. Cutting each portion into smaller ones, so that the links of the chain overlap, made it slower:
4.7, 4.8 and 5.4 limits against 3.9, 4.4 and 3.9. The portions moved as a convoy, and the checks rose from 308 to 2,300. It is in 07746b4a.

The wait is for a piece's bytes, which are not asked for until its seed has come. They are now [loaded while the seed is awaited](loads.md).

## The table again

These are single runs of debug builds, at half the size and 10 MB/s, at a load of 50 to 100. The first figure is from b37e4320. At this size no source's columns are dealt to one shard, which is the harder case.

| Source | Job | Limits | Read | Sent | CPU, s/GiB |
|---|---|---|---|---|---|
| 64 maps of 1280 × 2560 | Mean over time | 2.7 | 1.9 | 1.5 | 37 |
| | `coarsen` by 10 | 2.1 | 1.8 | 1.4 | 29 |
| | `interp` | 3.7 | 2.2 | 2.5 | 42 |
| | Area mean | 4.4 → 2.7 | 1.7 → 1.7 | 1.8 → 1.5 | 35 → 38 |
| 20 years of 128 × 224 | Climatology | 6.3 → 6.0 | 2.7 → 2.8 | 4.7 → 2.7 | 116 → 42 |
| | Anomaly | 5.8 → 6.1 | 6.3 → 5.4 | 5.7 → 5.3 | 129 → 91 |
| | Quantile over time | 4.0 | 2.2 | 2.0 | 43 |
| | Heat-wave threshold | 5.1 | 2.5 | 2.5 | 96 |
| | Rechunk to series | 2.7 | 3.3 | 4.4 | 50 |
| 20,000 steps of 80 × 160 | Climatology | 11.9 → 5.7 | 3.3 → 2.5 | 3.1 → 3.7 | 98 → 56 |
| | Quantile over time | 9.7 | 3.3 | 4.4 | 65 |
| | Rechunk to series | 2.8 | 2.8 | 4.3 | 46 |

### What three votes allow

A cell must reach three voters, each by its disk or its link, and on `even` those are as fast as each other.

| Where the cells are | Least bytes | Floor, in limits |
|---|---|---|
| On the three voters: means, `coarsen`, and anything along time in whole columns | Read and sent come to 3 | 1.5 |
| Anywhere: `interp`, and quantiles, trends and climatologies of scattered columns | A voter has 3 in 12 of what it needs, so 3 × 9/12 is sent | **2.25**, and 3 on a large cluster |
| Anywhere, with a copy in narrower tiles first | Twice that is sent | **4.5** |

So the target of 2 is out of reach for the last two rows. Only a layout that keeps more columns whole would bring them into the first, and its [halos are larger](columns.md#options).

## A climatology of scattered columns

Its totals are about as large as its bricks, and went to three voters at each level of the tree. With few portions under way, it also waited for each block of eight in turn, and nodes passed their memory by a third.
The planner now moves the cells instead, to bricks that are whole columns of tiles, and moves the result back. The bits are the same, since the order of additions depends only on the chunks.

In the first of the two sources, 14 s go on moving cells, 3 on sharing results and 4 on moving them back. It has so few columns of tiles that some nodes receive less than half of what others do.

On `flash`, whose links are a tenth of its disks, it took 54.8 s against 53.8 for that source, and 76 against 90 for the other. So what it saves everywhere is CPU and memory: the fullest node held about 450 MiB, and not 660.

## Beside Dask

`benchmarks/analysis.py` had 456 MB, cold, on four cores, and a release build of b37e4320 with one copy. Dask had flox and numbagg. These are its median times over ours, of three runs in turn.

| Times as fast | Operations |
|---|---|
| Over 4 | `quantile` 19, anomaly 19, monthly means 7.7, `mask` 5.7, `coarsen` 4.3, `std` 4.4 |
| 2 to 4 | Weighted `std` 3.5, area mean 3.2, `exp` 3.0, `interp` 2.8, mean 2.6, `cumprod` 2.5, climatology 2.5, histogram 2.5, `idxmax` 2.4, `regrid` 2.4, `transpose` 2.3 |
| Under 2 | `rolling_exp` 1.7, regions 1.4, `roll` 1.2, points 1.2 |

None of the last four was mended. Profiles of `roll` and regions are flat, and mostly show cells moving between nodes. Points take 50 ms, about as long as any small job.

## What stands in the way

These rows miss their targets, and no small change would meet them. Release builds of 7232c914 and c0a830c6 took turns on cores of their own, on `even` at 20 MB/s.
The table has the first one or two runs of each. Bytes are multiples of the source's, and are those of c0a830c6.

| Job | Target | Limits, 7232c914 | Now | Read | Sent | Written |
|---|---|---|---|---|---|---|
| Eight reductions | 4 | 24.2 | 10.5, 10.9 | 8.3, 8.2 | 6.7, 6.2 | 0.65 |
| Climatology, in whole columns | 2 | 4.4, 4.2 | 2.35, 2.37 | 1.75 | 1.5 | 0.14 |
| Climatology, scattered | 2 | 6.7, 6.5 | 5.5, 5.3 | 2.2 | 3.3 | 0.16 |
| Anomaly, in whole columns | 2 | 3.6, 3.5 | 2.6, 2.7 | 3.5 | 3.8 | 1.9 |
| Anomaly, scattered | 2 | 4.5, 4.5 | 4.9, 4.0 | 5.0, 4.0 | 4.2, 5.8 | 1.8 |
| Threshold, in whole columns | 3 | 20.0, 17.9 | 4.9, 3.8 | 2.2, 2.1 | 1.5, 1.6 | 0.57 |

**Eight reductions need one job, or jobs that keep in step.** Their limit is 1.2 sources, so four limits are 4.7 for the disks, and as much for the links.
The cells' way to three voters takes 3 between those. Totals and results took 1.1 even in 7232c914, which leaves room only if nearly every pass shares its reading.
A [load](loads.md) lasts only while passes are waiting for it, and the jobs drift apart. Their 384 copies of bricks were loaded 491 times, and other passes read alone.
The rig has no page cache. With one, on `bare`, the kernels read 3.03 sources in all six runs of both builds, which is one reading for each voter.

**Jobs that run together also call sound nodes slow.** Each judges a node by its own bytes and its own waits, and those depend on which job made a load. One run on a busy machine had 54 such verdicts in 30 s.
On cores of their own each job still hedged about 2,500 times, where those of 7232c914 did about 100. Spares borrowed 1.6 sources against 0.5, and totals took 2.1 against 1.1.
On `bare`, on a busy machine, that sent 2.7 to 4.9 sources against 1.7 to 1.8. A trial with no such verdicts, except for stalls, sent 5.8 against 7.3, but read as much and took as long, so it was not kept.

**A climatology of whole columns is at the supply's own pace.** Its disks move 1.9 sources, which is 1.8 limits, and it takes 1.3 times that.

**Scattered columns have a floor of 2.25, and their nodes are uneven.** Columns of tiles are few, and differ in their land. In a trace of 20 years of 128 × 224, the links received 62 to 168 MB, with a mean of 104.
The fullest link alone needed 3.8 limits, of the run's 5.5. Narrower columns would each fetch the same whole tiles. Sharing the results and moving them back follow in turn.

**An anomaly reads its source twice,** since no cell can be made until its column's last year has been added. In whole columns its disks move 5.4 sources, which is 2.2 limits.
One reading would need a node to hold a column of tiles, and to write bricks that span many such columns a part at a time.

**The threshold's disks move 2.7 sources, which is 2.4 limits.** A column is ranked only once all of it has come, so the last columns' work follows the reading. Moving the results back then takes a further 0.55 limits.
Its kernel selects from each cell eleven times. Selecting only among the values near the day before's answer gave the same bits, and was 1.3 to 1.6 times as fast by itself.
That is about a tenth of the job's CPU, for twice the code, so it was not committed.

**[One day](hot-cells.md#one-day)** took 2.6 s on the deep source and 2.8 on maps, against 3.4 and 3.7. It read 265 and 317 MB, and sent 378 and 445, which together are about three times its tiles. Five times as fast needs tiles that can be checked in parts.

## What is left

- A plain mean takes 2.7 limits at this size, where its floor is 1.5. That gap is the supply's, and every row shares it.
- A quantile of very few columns of tiles first stores a copy, so that all nodes have work.
