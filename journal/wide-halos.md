# Wide halos and long windows

**Problem.** [Rims](rims.md) are one cell wide, and a deep array's bricks are narrow: 24 x 20 on the rig, and 34 x 29 at 40 TB. Ten passes of a smoothing took 7.5 disks' limits, and sent 10.5 sources.
A running mean of 30 years cost 35 times the CPU of a week's, since each brick fetched a whole window, and one of ten years was refused on a map of 180 x 240.

## The options

These are the halos of all three voters, in stored sources. They are calculated. Parity sends two more, except in the last row.

| | One pass | Two | Ten | A scan along depth |
|---|---|---|---|---|
| The rig's bricks | 0.55 | 1.12 | 6.6 | 0 |
| Shards as patches, on the rig: 2.7 bricks each | 0.36 | 0.74 | 4.1 | 0 |
| The same with only one shard for each node | 0.17 | 0.34 | 1.8 | 0 |
| Bricks a quarter as deep, and twice as wide | 0.27 | 0.56 | 3.0 | 0.7 |
| A sixteenth as deep | 0.14 | 0.28 | 1.45 | 3.4 |
| The bricks of 40 TB | 0.38 | 0.78 | 4.4 | 0 |
| Its shards as patches: 2.8 columns each | 0.25 | 0.49 | 2.6 | 0 |
| **A layout for the one stage, one tile thick, in whole planes** | 2.25 to 3 | The same | The same | 0 |

- **Patches gain little at any size.** A shard that is whole in depth and long in time has a small plane, because there must be several shards for each node. Only cutting depth or time makes a plane wide.
- **Thinner bricks for new arrays** trade a smoothing against every scan and sum along depth, at about even odds, and [lost that way before](brick-shape.md#depth). They would not bring ten passes to two limits, and would do nothing for stored arrays. No stored layout has changed.
- **More rounds of narrower halos** send about the same, 0.55 a pass, and each round needs the last one's boundary, which is a further pass.
- **Neighbours' stored tiles, on the same grid,** would be eight tiles for each one, since a tile spans its brick's plane. Along time, where tiles are short, they cost almost nothing extra.
- **Carries for long windows** were not built. The documented sums are sequential within a block, so heads and tails would each be a chain through the bricks, with a pass and two witnesses at every link.
  Each brick would still fetch the cells that leave its windows. That is calculated at four readings and five sources sent, which is no less than the copy below.

## The design

**A thick stencil moves** (`planner/stages/recut.rs`). It gets a layout of its own, with the source's chunks and tiles, and gathers whole stored tiles. All that follows it on its grid moves too, and a scan below it stays and is stored.
`shape.rs` counts exactly the tiles that each way of cutting an axis would fetch, and searches pairs of axes. It takes 2 to 15 ms, and runs only for halos that cost more than any move.

Its costs are bytes that one voter is sent. A fetched byte counts 0.85, since a voter has some tiles itself. A byte that is read again for a boundary counts 0.5, which fits two passes on `even`. A further stage counts 1.3.
So a stencil moves once its halo is about 0.35 of its brick, or more if its plane must still be cut.

**Voters make their own margins** (`core/margins.rs`, `worker/exchange/margins.rs`), if the stencil's input is all gathered, or if its halo is at least half of the tiles that it lies in. No boundary is made, and no witness is asked. A shift takes only the cells that it moves.

**A very long window first narrows its tiles.** A tile's face has up to 4,096 cells, so a window of 30 years over it is 180 MB, and a brick of 64 MiB is shorter than the window. A first stage copies the source into the same bricks with tiles that are long and narrow, which sends nothing.
The second has whole lines. From about eight bricks' length on, every window has that one plan.

**Passes are made in sheets** (`pass/sheets.rs`). Ten passes over a tile of 24 x 20 compute twice its cells, and 16 compute three times. A sheet is at least four reaches high and sixteen wide. It is short on purpose: with whole planes no tile could be written until the last had come.
One stencil now has up to 64 passes.

**Short windows stack.** A box filter with counts was four stencils, with halos of float64. It is now one, with the source's own.

**Such a stage may have parity,** which costs it no further bytes on the links, since all its voters fetch their tiles anyway. With copies, ten passes took 2.4 limits and two took 2.25.

## What it gains

The rig had 12 nodes on `even`, at 20 MB/s and half its usual size. **Each figure is one run,** on a machine of 32 virtual cores without AVX-512 that ran up to three rigs at once.
That doubles or trebles CPU seconds, and several runs were limited by its cores. The figures from before are 0.5.0's, from another machine on another day, so the builds did not take turns.
Rows marked * are from before [the window was narrowed](#what-went-wrong). A sample of each output was checked.

| Job | Limits before | Now | Aim | Read, before and now | Sent, before and now | CPU s/GiB |
|---|---|---|---|---|---|---|
| `deep smooth2` | 2.5 | 1.8 | 1.6 | 3.1, 1.6 | 4.2, 2.4 | 49 |
| `deep smooth10` | 7.5 | 2.0, and 1.9 with twice the memory | 2 | 5.3, 1.7 | 10.5, 2.4 | 73 to 98 |
| `deep smooth50`* | Over 22 | 5.8 | 4 | 15, 1.9 | 27, 2.4 | 287 |
| `maps smooth10`*, which stays | 2.4 | 2.7 | 1.6 | 3.0, 3.1 | 3.7, 3.9 | 85 |
| `maps smooth50` | 9.7 | 3.6 | 2.5 | 9.5, 2.5 | 13, 3.7 | 319 |
| `maps box11`*, which stays | 3.4 | 3.3 | 1.8 | 4.9, 2.9 | 4.8, 3.5 | 197 |
| `long rolling365`, which stays | 3.2 | 2.9 | 1.8 | 2.7, 2.1 | 4.7, 3.9 | 67 |
| `decades rolling7`* | | 2.7 | | 1.7 | 2.4 | 62 |
| `decades rolling10950`* | | 5.3 | | 2.8 | 4.3 | 110 |
| One pass over an output with parity*, which stays | 3.3 | 3.1 | 1.8 | 2.0, 2.2 | 4.6, 4.8 | 31 |

`full smooth3` was not timed. It gets whole planes, as `deep` does.

- **Fifty passes are limited by cores.** With AVX2, one pass takes about 0.9 ns a cell on a core of its own, and the kernel is 78% of the job's CPU. `maps smooth50` used 490 CPU seconds, for which 24 threads need 20 s, and it took 27.
- **Thirty years cost 1.8 times a week's CPU** in the table, and 4.1 times for 100 MB on five local nodes. The extra is the copy, which the table's run wrote three times over.
- **`maps smooth50` peaked at 929 MiB** with `--memory 512MiB`, and `deep smooth50` at 1,187. A sheet's cells are reserved, but its margins' decoded halos and the allocator's freed slices may not be. That was not traced.

## What went wrong

- **Sheets of whole planes, with tables fetched beforehand,** took 3.5 limits for ten passes. Every node fetched for 16 s, computed for 4 and wrote for 6, in turn.
- **One replica sent all of a source's brick,** since each taker wanted one stretch of it, and first stretches went to the same supplier. The busiest link sent 4.5 times what the idlest did. The turn now starts from the tile's number.
- **Streaming tables flooded the suppliers.** A keeper has a pass for each member, so a node had 13, each with up to 24 MiB on its way. Suppliers then missed their three seconds, and were gone round: 8,682 hedges and 4.8 readings in one run at 6 MB/s.
  In a stripe a pass now has 2 MiB on its way. With the slices' memory reused too, that took ten passes from 3.3 limits to 2.0, and two from 2.5 to 1.8.

## One pass on slow links

The aim on `flash` with 24 nodes is 1.3 times a cumsum, and **it is missed.** Halos are 0.55 to 0.6 sources there, for which the links need about as long as the cumsum takes. The rest is of two kinds.

Nodes that are called slow lose their rims' votes and their shards to others, which borrow whole bricks over the slow links. And all of a node's bricks ask for halos at once, so few have their fourth before half of all have come, and the disk waits.
Turns at asking were built against the second, in 8bdbde8e, and removed. The first hid their effect. All of these runs were before slow nodes were told from stalled ones.

| `flash`, at 40 MB/s | A cumsum's seconds | A smoothing's, and sources sent | With turns |
|---|---|---|---|
| 24 nodes, in separate sittings | 5.7, 5.4 | 33.4, 2.3 | 13.7, 1.2 |
| 12 nodes, side by side | 10.7 | 19.1, 0.9 | 29.2, 1.3 |

**The turns were tried again** in f9dc908a, and removed again. On 12 nodes with half the usual array, in turn, one pass took 16, 41 and 55 s without them, and 36, 45 and 19 with them. The median node took 15 to 19 s either way.
Every run but the quickest had substitutes, whose borrowing needs links that the halos have already filled.

## Planning by the links

On `flash`, with half the usual array, two passes took 31 and 32 s with release 0.5.0, which stays and sends 1.5 sources. Moving them took 59 s in one run, and sent 2.8. **So that was a regression.**

A large plan now says whether any kind of link would change it. Only then does the node time the links, as [the choice of parity](parity-choice.md) does, and plan again. Its witnesses are sent the verdict, which is slow, middling or fast.
A rerun after an append takes whichever verdict keeps its output's layout. Two passes then stay on `flash`, and took 31 and 29 s in turn with 0.5.0. An earlier run had five substitutes, and took 54.

| A byte's price | Read for the output | Read again for a boundary | Stored by a further stage |
|---|---|---|---|
| Slow links, under 0.3 of the disks | 0 | 0.15 | 0.4 |
| Middling, or not timed | 0 | 0.5 | 1.3 |
| Fast, from 0.6 | 0.67 | 0.3 | 1.3 |
| A source with parity, on any links | 0.67 | 0.67 | |

The price of reading again on fast links was first 0.67, and that moved too much. With it, these ran once each on `even` at 10 MB/s, at a quarter to a half of the usual size, in a debug build on a machine at a load of 90.
Their times say little, and the bytes are what set today's price. **Nothing was timed with that price, and no source with parity was.**

| Job | Limits | Sources sent | Sent in place, from the table above |
|---|---|---|---|
| `long rolling365` | 2.4 | 3.1 | 3.9 |
| `maps smooth10` | 3.6 | 4.7 | 3.9 |
| `maps box11` | 4.4 | 5.7 | 3.5 |

A map that does not fit in one brick fetches a whole tile on each side for its margin, and a tile is 128 cells wide. That is why moving loses there.

## A plane in float64

From five passes on, a plane of float32 stays in float64, and each cell's divisor is found once (`smooth/repeated.rs`). Twelve passes follow each other down the plane, a row apart.
The two kernels took turns three times on a busy Zen 5. These are the medians, in GB/s of float32 for each pass, on sheets of 192 x 320 of `ocean`.

| | AVX2, before and now | AVX-512, before and now |
|---|---|---|
| 10 passes | 3.4, 5.0 | 4.8, 6.5 |
| 50 passes | 2.7, 4.9 | 3.8, 6.4 |

With a divisor for every cell it gained little, since it was held by its loads and conversions. Most of the gain came from blocks of open sea, which share one.

## What to do next

1. **Charge a substitute only the links' spare rate** in a stencil. That is most of one pass's time on `flash`.
2. **Time the table again** on a quiet machine, with the source that has parity.
3. **Confirm thin boundaries by the balance,** as totals are. One replica would then read a brick for its boundary, where three do. That is what holds `maps smooth10` and `box11` back. Each slab would have to store its term, so that a rerun can keep it.
4. **Give the narrowing stage parity,** or skip it where a shard has whole columns.
5. A moved output has bricks that are short in time and depth. What that costs later scans, and a later job that also reads the source, was not timed.
6. `--explain` plans without the links, so it can show a stage that the job will not have.
