# Primitives for an analyst's whole calculation

**Problem.** Of 30 public workflows in ocean and climate science, 10 ran wholly on the cluster. The rest lacked functions such as seawater's density, any way to move
cells (lists, interpolation, a map times a series), or anything that needs a whole axis (quantiles, fits, the place of an extreme), or needed a job for each region or bin.

Only the chosen designs were built.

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
quorum, reuse and fault tests of any other stage. The price is that each map gathers the matrix again. Lists in the job would avoid that, but one-degree bilinear weights alone are past its 4 MiB.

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

## Next

`docs/recipes.md` has the main calculation of 27 of the workflows, on small made-up data. That count is the implementer's. Three of them have one change: `diff` and `rolling` for xgcm, a `reset` for xclim's runs,
and two stored factors for `SA_from_SP`. The other three need a t distribution, an SVD, and plans of over 256 steps.

1. **`coarsen` and `bins` are slower than Dask.** A mean by groups over several dimensions reads its source twice, for sums and for counts, since a grouped reduction stores only one part. With keys from
   another array, one that stored several would also keep `bins` on the source's bricks.
2. `regrid` gathers its matrix for each map, and the whole source for each band.
3. A shuffle of a long axis fetches each tile for many bricks: one of 20,000 steps read about 25 times its source. Narrowing the tiles first, as for lines, should bound that.
4. A transpose or a repetition before a reduction moves all the cells, although only the result need move.
5. Nothing here has been timed on thin links or on a quiet machine, nor cold on a small input.
6. The dashboard shows no progress for an upload, and spaces a history by cell, although it marks the gaps.
7. The nodes do not export a dataset, and a series' bounds are not converted to common units.
