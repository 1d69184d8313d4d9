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
