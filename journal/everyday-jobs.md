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
The second build had the pipelined chain described below. It lacked 98346281, which reshapes a moving stage, and 87749cb6, which fetches ahead for a column. Neither has been timed,
so the first thing to do is to run these jobs again. Identical jobs (f919972d) have not been measured either.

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

The wait is for a piece's bytes, which are not asked for until its seed has come. Asking for them while the seed is awaited is the next thing to try.

## What is left

- The target of 2 limits. Where links are as slow as disks, a cell must reach three voters by one or the other, so read and sent come to 3 at least.
- A climatology of an array whose columns are not dealt to one shard took 9.5 limits, and was not changed.
- Different reductions of one source, submitted together, each read it.
- Jobs of one day, and thousands of readers, have [a page of their own](hot-cells.md).
