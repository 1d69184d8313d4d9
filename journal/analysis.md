# Primitives for an analyst's whole calculation

**Problem.** Of 30 public workflows in ocean and climate science, 10 ran wholly on the cluster. The rest lacked functions such as seawater's density, any way to move
cells (lists, interpolation, a map times a series), or anything that needs a whole axis (quantiles, fits, the place of an extreme), or needed a job for each region or bin.

Except where a commit is named, only the chosen designs were kept.

## Functions by name

`Function::Named` holds a name and a revision, and the table is in `kernels`. So a new function changes no frozen message and rebuilds nothing below `kernels`, and a
raised revision changes its reuse key. The planner converts to float64 and back with ordinary casts, so a row is one expression. TEOS-10 comes from the `gsw` crate, which is
plain Rust on `libm`. It is pinned exactly, since an update could change bits under an old key.

## A stage with a layout of its own

A formula may name a layout. It then reads nothing in place, and takes all cells through gathers, which already existed for operands. Gathers compose, and are pushed below
functions of cells, so any run of moves is one stage.

| Question | Chosen | Instead of |
|---|---|---|
| Which nodes | Shard `i` goes to the replicas of the source's shard `i`, so the coordinator has no new case, and a rerun finds its bricks | A fresh placement, which the job would have to record. The price is that a large result of small sources lies on few nodes until it is moved |
| A weighted gather | Plain gathers and `Function::Interpolate` | A new operator. It would be needed for general regridding, whose weights do not fit in a job |
| Points | Lookups that follow one axis | A new kind of index |
| Memory | Bricks are halved while that lessens the tiles that they take | Streaming tables, which would need no estimate |
| `concat` | A `where` over one gather for each part | An operator. The cost grows with parts times cells |

## Whole lines

`Action::Lines` runs on a grid whose last axes are the line, and whose tiles span them. To a pass it is then almost a map: it has no exchange, takes any number of inputs, and the
gather does the transposition. Its results are moved to an ordinary grid, which costs a small stage unless a later step gathers them anyway.

A brick takes whole columns of source tiles. Forty years of hours make such a column several gigabytes, so past 256 MiB the input is first stored with narrower tiles. Narrower
bricks alone would fetch each tile dozens of times.

`bins` is a function of lines too. That cost no engine code, but its input crosses the network, which a reduction on the source's own bricks would avoid.

## Statistics in one pass

A weighted `std` was four passes of means, built in Python, and cost about 20 means. A reduction may now have several inputs and a total of several parts (`ReduceKind::Joint`), which go up the usual tree.
A variance's total is one of its own values, a weight, and the sums of distances from that value and of their squares. Chan's running mean would cost a division for each cell, and is rounded, so equal values
need not give 0. Plain sums of squares lose every digit of a temperature in kelvin. The last bits of `var` and `std` differ from those of 0.3.0.

`cumprod` keeps its exponent apart, since a subtree's product can overflow although no running product does. `rolling_exp` is a scan over pairs of a sum and a factor. The time of a record needs no kernel:
it is `cummax`, a `shift` and an `ffill`.

## Regridding by weights

The matrix is a stored array that lies on the source's map, in as many layers as its entries fill, and `regrid` is a function of lines with four inputs. So it needed no engine code, and has the
quorum, reuse and fault tests of any other stage. The price is that each brick gathers the matrix again. Lists in the job would avoid that, but one-degree bilinear weights alone are past its 4 MiB.

A line has at most 65,536 results, since they are one stored tile. Raising that for `regrid` passed a test of 90,000 cells, and then overran the store's buffer at a million. So a larger grid is cut into bands, which
are one more dimension of the matrix. Each band takes the whole source, which is wasteful between two large grids.

## Datasets

A dataset is ordinary arrays named `NAME.VARIABLE`, and a small array `NAME` that lists them and holds the global attributes. So the catalog, repair, quotas and every command needed no new case.

| Design | Why not |
|---|---|
| One commit for all the variables | A job has one output. It would need a new kind of record in the catalog, and of garbage collection |
| A record that pins each variable's version | Readers would see a whole write or none, but an append to one variable would make the dataset expire a day later |
| Rolling back the variables of an append that was cut short | Without a lock, a second writer would roll back a first that is still at work |

So each variable is its own commit. An error names those that were written, and an export or `to_xarray` refuses variables whose labels differ. An overwrite that is killed midway can leave old and new variables together.

Bounds have no units of their own, so a series whose files each count from their own date would have joined them as if they agreed. They now take their coordinate's units, and are left out of such a series.
Variables that do not lie along time were at first taken from the first file, which lost a scalar that changed from day to day. Every file's are now compared.

## Tests

New steps in `draw::plan` would have changed the workload of every seed in the fault tests, so they are in `draw::analysis`, and later ones in `draw::statistics`. A sweep of 120 further seeds on a real cluster found one
fault, twice: beyond an infinite end cell, `interp` gave that infinity. It had relied on a NaN position to spoil the result, but the line's formula has a case for infinities that ignores the position.
After the fix, another 130 seeds found nothing.

## Speed

Seconds from `benchmarks/analysis.py` at 5ace9b9, with three runs of each side in turn. Halocline had four nodes of two threads and one copy. Dask had eight threads, SciPy, flox and numbagg, and
raw chunks that spanned time. Both sources were cached, and the machine's load was about 140 on 32 cores, so single figures are rough.

| | Halocline, 6 MB | Dask | Halocline, 479 MB | Dask |
|---|---|---|---|---|
| `exp` | 0.09 0.10 0.10 | 0.04 0.01 0.02 | 0.53 0.45 0.34 | 0.54 0.45 0.43 |
| `log` | 0.09 0.07 0.08 | 0.02 0.01 0.01 | 0.27 0.37 0.33 | 0.50 0.70 0.41 |
| `sigma0` | 0.07 0.07 0.08 | 0.02 0.03 0.02 | 0.52 0.95 0.54 | 2.59 2.15 1.71 |
| `transpose` | 0.07 0.05 0.04 | 0.02 0.01 0.01 | 0.46 0.38 0.31 | 1.51 1.31 1.01 |
| `mask` | 0.06 0.05 0.05 | 0.01 0.01 0.01 | 0.13 0.09 0.10 | 0.66 1.22 0.76 |
| `points` | 0.08 0.08 0.07 | 0.02 0.01 0.01 | 0.25 0.11 1.88 | 0.07 0.06 0.22 |
| `coarsen` | 0.15 0.16 0.15 | 0.58 0.29 0.25 | 5.74 1.54 1.68 | 1.89 1.55 1.61 |
| `interp` | 0.30 0.10 0.10 | 0.39 0.05 0.04 | 0.53 0.49 0.60 | 1.94 1.16 2.52 |
| `quantile` | 0.06 0.07 0.06 | 0.03 0.05 0.02 | 1.09 0.25 0.39 | 6.23 6.14 5.17 |
| `pooled` | 0.22 0.21 0.29 | 1.88 1.02 1.53 | 0.79 0.72 0.75 | 19.66 13.36 12.12 |
| `idxmax` | 0.12 0.10 0.07 | 0.07 0.05 0.05 | 0.19 0.25 0.22 | 1.21 1.12 1.53 |
| `polyfit` | 0.16 0.12 0.14 | 0.17 0.18 0.21 | 0.28 0.30 0.49 | 12.09 11.07 11.03 |
| `regions` | 0.11 0.87 0.13 | 1.07 0.11 0.06 | 0.60 0.61 0.55 | 1.93 0.89 0.52 |

A small job's time is mostly its commit. `exp` and `log` have since gained the estimate in vectors that powers use, with the same bits. Summing either over 131 MB on one thread of a debug build
took 0.45 to 0.49 and 0.37 to 0.40 seconds of CPU, and now takes 0.17 to 0.19 and 0.13 to 0.17. With `abs` it takes 0.10 to 0.13.

The same benchmark now starts both sides cold. These runs used a release build of b3b8ae44, with 473 MB and the same threads, at a load of about 100 on 32 cores. Dask's first `regions` includes compiling.

| Cold | Halocline | Dask | | Halocline | Dask |
|---|---|---|---|---|---|
| `quantile` | 0.72 0.73 1.01 | 14.48 13.54 14.53 | `exp` | 0.43 0.40 0.38 | 0.51 0.52 0.65 |
| `polyfit` | 1.04 1.46 1.24 | 14.74 14.97 15.39 | `weighted` | 1.36 1.61 1.21 | 1.57 1.51 1.35 |
| `cumprod` | 0.56 0.53 0.46 | 1.48 1.56 1.72 | `transpose` | 0.45 0.44 0.51 | 0.37 0.39 0.40 |
| `idxmax` | 1.24 0.74 0.60 | 1.51 1.50 1.43 | `coarsen` | 2.53 2.65 2.89 | 2.12 1.84 1.74 |
| `mask` | 0.24 0.24 0.18 | 0.47 0.40 0.41 | `regrid` | 2.18 1.91 1.92 | 1.38 1.27 1.10 |
| `std` | 1.03 0.84 0.91 | 1.37 1.17 1.28 | `sigma0` | 2.41 2.30 2.03 | 1.51 1.28 1.42 |
| `interp` | 1.15 1.54 1.48 | 2.70 2.08 1.91 | `points` | 0.11 0.12 0.13 | 0.05 0.05 0.05 |
| `ewm` | 0.87 1.05 1.60 | 2.25 1.27 1.36 | `regions` | 2.23 2.27 2.62 | 11.54 0.89 0.84 |

So twice Dask's speed is reached in about five cases of 16, and six are slower than Dask. The worst was `regions`, of which 60% went on finding each cell's bin. Totalling runs of equal keys took the nodes' CPU
from 2.85, 3.36 and 2.86 s to 2.61, 2.20 and 2.29 s, cached and in a debug build, which does not close the gap. A histogram, whose key changes at every cell, took 3.69, 4.09 and 3.10 s before, and 4.03, 3.51 and 3.60 s after.
A profile also blamed `array::map` for 14% of a weighted `std`, but plain loops gained nothing. That `std` costs about 2.4 time means of CPU, in one run of each.

## Closing the gaps

Each change was timed cold on 947 MB, with the same threads, in turn with the build before it. The ranges cover six runs at a load of about 45, and every result kept its bits.

| Case | Cause | Change | Seconds before | After |
|---|---|---|---|---|
| `coarsen` | Five stages, two readings, and totals as large as the source | One operator, on a coarser grid | 0.98 to 1.22 | 0.15 to 0.19 |
| `regrid` | Each map gathered and parsed the matrix, and its results were stored as float64 | A pass makes one copy of an input that its lines share, and the kernel parses that once. Results are rounded before they are stored | 1.00 to 1.67 | 0.58 to 0.85 |
| `regions` | Each map gathered the regions, and searched for their bins | The same sharing. CPU fell from 2.5 to 1.8 s | 0.46 to 0.52 | 0.32 to 0.49 |
| `transpose` | Every cell moved before it was reduced | The planner reduces first, if the reduced axes keep their order | 0.46 to 0.64 | 0.18 to 0.24 |
| `sigma0` | Land went through the polynomial | It is skipped. A quarter of these cells are land | 0.49 to 0.60 | 0.40 to 0.47 |
| `points` | Local tiles were read one by one | They are read ahead. This gained nothing for `regions` on so fast a disk | 0.08 to 0.18 | 0.05 to 0.08 |

The rows for `regrid` and `regions` include a change that was not timed alone: a tile that is taken whole, and once, is no longer cached. Dask never moved a transposition's cells either, so `roll` was added to time a real move.

`Action::Blocks` has an input that is finer than its grid, in tiles that are stretched by the windows. So a pass treats it as a map, and gathers needed no change. The coarse grid numbers its bricks as the source's does, so each is made on the nodes
that have its cells. That fails if a window does not nearly divide a brick, or after a selection. Reductions by groups are then still used, unless their totals would be as large as the cells. With three copies on five nodes, and a busy machine,
a mean of 4 by 4 went from 7.8 to 10.6 s down to 0.53 to 0.73, one of 3 by 3 from 11.4 to 12.0 down to 0.78 to 0.84, and a maximum of eight days from 1.6 to 4.0 down to 0.65 to 0.82.

These gained too little:

- Checking a fetched tile only when it is used, so that it is decoded once (32e39449), saved about a twentieth of the CPU and no time that could be seen.
- Asking 32 bricks at once for `points`, and not four, changed nothing.
- The `gsw` crate is scalar, and its square root is inline assembly. Calling it for four cells at a time took `sigma0` from 9.3 to 5.2 ns a cell, but eight took 10.9, and `sigma2` gained nothing. It was too much a matter of the compiler's luck to keep.

This is the whole table, cold and in seconds, with three runs of each side in turn. "Before" is a release build of 85edf82c in an earlier run, and "now" was built without LTO. The last column is Dask's median over Halocline's.

| | 6 MB, now | Dask | 947 MB, before | Now | Dask | Ratio |
|---|---|---|---|---|---|---|
| `exp` | 0.04 0.03 0.02 | 0.03 0.02 0.02 | 0.28 0.27 0.31 | 0.27 0.28 0.24 | 1.05 1.31 0.81 | 3.9 |
| `log` | 0.03 0.02 0.02 | 0.02 0.01 0.01 | 0.27 0.25 0.23 | 0.25 0.26 0.29 | 1.17 1.15 0.61 | 4.4 |
| `sigma0` | 0.03 0.03 0.04 | 0.03 0.04 0.03 | 0.70 1.22 0.95 | 0.59 0.54 0.62 | 1.53 1.61 1.49 | 2.6 |
| `transpose` | 0.02 0.03 0.03 | 0.01 0.02 0.01 | 0.91 0.96 0.95 | 0.29 0.26 0.27 | 0.52 0.69 0.59 | 2.2 |
| `roll` | 0.02 0.02 0.02 | 0.02 0.02 0.02 | | 0.65 0.71 0.64 | 1.81 1.03 2.41 | 2.8 |
| `mask` | 0.04 0.03 0.03 | 0.02 0.02 0.01 | 0.23 0.17 0.16 | 0.18 0.21 0.14 | 0.55 0.92 0.66 | 3.7 |
| `points` | 0.03 0.03 0.03 | 0.01 0.01 0.01 | 0.21 0.13 0.15 | 0.12 0.11 0.11 | 0.09 0.09 0.07 | 0.8 |
| `coarsen` | 0.02 0.03 0.02 | 0.41 0.07 0.06 | 1.94 1.90 1.72 | 0.19 0.18 0.18 | 1.94 1.91 1.43 | 10.6 |
| `interp` | 0.05 0.05 0.03 | 0.21 0.05 0.03 | 1.11 1.01 0.81 | 0.81 1.02 0.95 | 3.53 2.62 1.83 | 2.8 |
| `quantile` | 0.04 0.03 0.03 | 0.03 0.02 0.03 | 1.31 1.73 1.34 | 1.36 1.16 1.54 | 13.19 12.07 13.73 | 9.7 |
| `pooled` | 0.17 0.16 0.14 | 1.02 0.48 0.41 | 3.40 2.59 2.83 | 2.95 3.22 2.83 | 18.14 17.36 12.34 | 5.9 |
| `idxmax` | 0.03 0.03 0.03 | 0.03 0.03 0.03 | 0.50 0.49 0.47 | 1.24 0.52 0.58 | 1.45 1.27 1.56 | 2.5 |
| `polyfit` | 0.03 0.03 0.03 | 0.10 0.10 0.10 | 1.27 1.25 1.53 | 1.97 1.40 1.51 | 17.71 16.71 14.86 | 11.1 |
| `regions` | 0.04 0.06 0.06 | 0.64 0.03 0.02 | 0.87 0.72 0.70 | 0.86 0.82 0.72 | 4.32 2.40 2.50 | 3.0 |
| `histogram` | 0.07 0.06 0.08 | 0.26 0.11 0.10 | | 1.19 1.28 1.62 | 5.09 4.56 4.68 | 3.7 |
| `std` | 0.03 0.03 0.03 | 0.03 0.03 0.02 | 0.21 0.30 0.25 | 0.40 0.28 0.28 | 1.65 1.16 1.75 | 5.9 |
| `weighted` | 0.06 0.04 0.06 | 0.06 0.06 0.06 | 0.39 0.33 0.37 | 0.46 0.47 0.37 | 3.48 2.50 2.01 | 5.4 |
| `cumprod` | 0.03 0.05 0.05 | 0.04 0.05 0.04 | 0.48 0.49 0.51 | 1.13 0.56 0.73 | 2.94 2.54 1.99 | 3.5 |
| `ewm` | 0.05 0.04 0.05 | 0.15 0.02 0.02 | 0.71 0.64 0.64 | 0.96 0.86 0.82 | 1.89 1.33 1.43 | 1.7 |
| `regrid` | 0.15 0.07 0.07 | 0.04 0.04 0.03 | 1.33 1.48 1.48 | 1.67 1.24 1.30 | 2.61 3.67 2.33 | 2.0 |

**The load rose from 32 to 87 in that run, which hurts Dask more.** At a load of 29, some cases were run again. The ratios were then 0.9 for `points`, 1.3 for `regrid`, 1.4 for `ewm`, 1.4 for `regions` beside Dask's best runs, 1.6 for
`sigma0`, 1.8 for `exp`, 2.1 for `interp` and 3.7 for `transpose` and `coarsen`. So the first six of those do not count as twice as fast. On 6 MB, committing a job and reading its result take about 25 ms, which is as long as Dask takes for most of these.

## Next

`docs/recipes.md` has the main calculation of 27 of the workflows, on small made-up data. That count is the implementer's. Three of them have one change: `diff` and `rolling` for xgcm, a `reset` for xclim's runs,
and two stored factors for `SA_from_SP`. The other three need a t distribution, an SVD, and plans of over 256 steps.

1. `coarsen` still takes several stages for integers, for blocks of over 256 cells, and for longer windows that are out of step with the bricks, such as 10 by 10.
2. **`bins` and `regrid` spend most of their time fetching.** A reduction by keys would keep `bins` on the source's bricks. `regrid` takes the whole source for each band, and a third of its time goes on moving its results
   to an ordinary grid. `rolling_exp`'s mean is three scans and three passes, and seawater's polynomials use no vectors.
3. A shuffle of a long axis fetches each tile for many bricks: one of 20,000 steps read about 25 times its source. Narrowing the tiles first, as for lines, should bound that.
4. A repetition before a reduction moves all the cells, and so does a transposition before a variance, although only the result need move.
5. Nothing here has been timed on thin links or on a quiet machine.
6. The dashboard shows no progress for an upload, and spaces a history by cell, although it marks the gaps.
7. The nodes do not export a dataset, and a series' bounds are not converted to common units.
