# An independent check of the analysis steps

**Problem.** The steps of [analysis.md](analysis.md) had been tested only by their author. This check read their planner and client code, and then ran the same expressions
in xarray and on three nodes with one copy. It compared cells, coordinates, dimensions, types and attributes.

## What was run

| Input | Expressions |
|---|---|
| float32 with gaps and land, a falling float32 latitude, and a coordinate of two dimensions with gaps | 123, some chained with selections, scans and stencils |
| The same as int16, and on `360_day` and `noleap` calendars | 107, 44 and 11 |
| Two archives with different time units, repeated and shuffled labels, and integers near 2^60 | 32 |
| Five real files, some packed, which xarray decoded before they were uploaded | 17 each |
| Saved plans on `client.latest`, run again after an append and after a region write. Several differ in one argument | 42 |

No saved plan froze a length or a label, and no reuse was wrong. Four were refused when they were made, since they read times. Three held a mask or key of the old length,
and were refused after the append. The other 35 matched each time. No result carried a `valid_range` or an `actual_range`.

## Wrong answers, now fixed

Each has a test in `python/tests/test_analysis.py`.

| Seen | Now |
|---|---|
| `idxmax("time")` is a number in its archive's units. Two archives' results were compared as bare numbers, and `coordinate("time") == idxmax("time")` was never true | Operands that count dates differently are refused. `coordinate` states its units |
| `idxmax - idxmin` kept `days since ...`, so a reader would decode a span as a date | Such results lose those units |
| `argmax` and its like took the wrong cell among integers past 2^53 | 64-bit integers are first compared with their exact extreme. The reference had the same fault |
| `concat([x[:2], x[3]], "time")` gave the last part's `forecast_period` as that of all | A coordinate that varies in any part is not taken from another |
| `coarsen` gave a missing label if any in the block was missing, and rounded float32 times by a minute | Missing labels are left out, and times are float64 |
| Lists of points with different labels were paired by position, in `isel`, `sel` and `interp` | They are refused, as in xarray |
| `interp` lost the coordinate's units | It keeps them |
| `gsw.sigma0` had the salinity's name and units, as it has in xarray | TEOS-10's results have no attributes |
| `broadcast_like` put the other array's dimensions last | They come first |

Giving `idxmax` in nanoseconds would have made all dates comparable with no refusal. It was not built, since cftime has no such unit.

## Differences that stay

None of these gives a false number. `interp` and `quantile` are float64 where xarray may keep float32, and `deg2rad` of int16 is too. `quantile` and `polyfit` keep
coordinates that xarray drops. `concat` and `interp` drop two-dimensional coordinates along their dimension, so a curvilinear grid loses its latitudes. The labels of bins have no units.
`broadcast_like` transposes a coordinate along with the cells. An empty group of several keys counts 0, not NaN. `2W` is refused. As in xarray, `log(x)` keeps the units of `x`.

## Not covered

`transform`, pooled quantiles, fits by group, weighted histograms, lines long enough to be narrowed, sources imported by the nodes or coded with parity, exports of these results, and any
fault. Sums and extremes by bins are float64, so they round integers past 2^53.

## A second check: products, statistics, regridding and datasets

It ran on three nodes with one copy and bricks of 16 KiB, with no faults.

| What was run | Beside | Found |
|---|---|---|
| 161 scans, variances and weighted means: gaps, infinities, integers, offsets of 1e12 and 1e15, odd chunks, reversed and permuted axes | xarray, and plain loops | Six differ, as the docs say: `inf` with a weight of 0, a variance of `inf`, and a product past float64's range |
| 50 odd weights, arguments and windows, and 44 runs of plans on `latest` across appends and a region write | xarray, pandas, and a fresh array | None wrong. Four were refused |
| 18 files of weights from xESMF 0.9.2, by six methods, with masks, points, ORCA2 and Arctic20, and two from `ESMF_RegridWeightGen` | xESMF's results | Equal, except that an unmapped cell is missing and not 0, and a missing cell with a weight of 0 spoils nothing |
| Seven real files as datasets, by `import`, `put` and both exports. Made-up series and appends in two calendars | xarray | The same cells |
| Ten files of 0.3.0's Python tests | Their own expectations | 352 pass, 72 fail, and 14 lacked a fixture. The failures are refusals that now run, and the changelog's changes to `save` and to valid ranges. 0.3.0's tutorial stops at its `save` |

These were wrong, with no error:

| Seen | Now |
|---|---|
| A Regridder for ORCA2 took that array upside down, and 157 of 198 cells were wrong. A curvilinear grid has no labels for the cluster to compare | The client compares the other coordinates |
| A flipped or rolled source, or a flipped target, was taken although ESMF's file lists every centre | The centres are compared |
| xESMF's weights for a smaller source are taken | They still are, since its files say nothing of their grids. The docs say so |
| A series of files kept the first file's scalars and fixed maps, although later files had others | They are left out, and named |
| A series whose bounds had different units was refused with the advice `--assume-same`, which gave every file the first one's bounds | That option no longer joins bounds |

**Of the 30 workflows, this check counts 25**, where their author counts 27. All 38 results of `docs/recipes.md` matched on other data and odd chunks, by the references of its test. So did
separate forms of the doubtful ones, such as a smoothed threshold with five-day events. The B grid's curl and xclim's spells are not counted: they are right, but
are the same derivations by hand that the first review called awkward. The census counts, with its two factors for `SA_from_SP` made on the client. The original notebooks were not run.

Not covered: parity, faults, `import_dataset` by the nodes, and grids above 256,320 cells. A Regridder's source cannot be `latest` if its grid's dimensions have no labels. One made from a stored version does take `latest`.
