# An independent check of published functions, grids and everyday steps

A tester who had written none of them compared three things with their originals, through the Python client, on clusters of five and seven processes at b37e4320.
No cell was wrong. One call could stall a user's planning for minutes, and one refusal was missing.

## Published functions

A list of 62 functions was taken from 18 public repositories, and fixed before any was tried. They cover ocean profiles, runoff, baseflow, fire weather, heat stress, trends, convection and terrain.
Eight do not run as they were called here, even without Halocline, mostly because they need an older NumPy. The other 54 were compared with `xarray.apply_ufunc`, `generic_filter` or a plain loop. None of their code is in this repository.

**48 of the 54 ran unchanged and agreed, which is 89%.** The aim was four in five. Five had a small wrapper, which fixed arguments or picked a result's numbers.

| Cause of a refusal | Functions | Now |
|---|---|---|
| A test of the whole array, such as `converged.all()`, without `vectorize` | 3 | Two run with `vectorize=True`, as the message says. The third also needed `sys.exit`, which was added |
| Parameters in one record of a structured array | 2 | They run |
| A method that assigns to `self` | 1 | Still refused |

They also agreed on `float32` inputs, apart from one window that SciPy works out in `float64`. With gaps and constant lines, those whose originals still ran agreed too.
The list leans towards libraries, and left out functions that plainly need pandas or statsmodels. Notebooks would probably score lower.

### The nine workflows that left the cluster

| Workflow | As typed |
|---|---|
| The Keetch-Byram index from xclim, and CAPE from tcpyPI | Ran |
| SPI, a Butterworth filter, Spearman's correlation and a zonal spectrum | Ran |
| A GEV return level | Ran by L-moments. `genextreme.fit` is refused |
| Distance to the ice edge | Was refused, and now runs |
| Tracking heat waves | Was refused. Labelling now runs on each map, and on a volume of up to 4,194,304 cells, which is too few for an archive |

So seven ran, which was the aim. Only the first two used published code. `ndimage.label` in several dimensions and `distance_transform_edt` were then written in the library, with no change to the nodes.
One large line gets nothing from the interpreter's lanes. On a busy machine, four maps of 720 by 1,440 took 11 s to label and 16 s to measure, where SciPy took 0.3 and 1.2. Sixty maps of 180 by 360 took 2 s for each.

## Grids and reductions

Bricks had 4 to 256 KiB, so that halos and totals crossed nodes. Under faults, one or two of seven nodes were killed or paused about every twelve seconds, and outputs had parity.

| Compared | With | Results | Under faults |
|---|---|---|---|
| Chains of `smooth` (up to 60 passes), `rolling` (up to 5,000 cells), `shift`, `roll`, `diff`, `differentiate`, `stencil` and `map_window`, on periodic, folded and joined grids, with random chunks, orders and selections | A new NumPy reference | 1,608 | 803 |
| Of those, series of reruns after appends, region writes beside a seam, or a change of the point | The same | 950 | 370 |
| Up to 47 passes on deep arrays of 40 to 140 MB, and windows of thousands of steps | The same, bit for bit | 12 | 12 |
| Scalars and staggered vectors on random faces and the LLC grid | xgcm 0.10.2 | 610 | |
| Both folds, at each point, with signs and three southern edges | xgcm's fold | 144 | |
| `coarsen`, `interp`, groups, periods, quantiles, products, `sort`, `rank` and rolling medians, with gaps, three calendars, appends and region writes | xarray | 1,137 | 638 |
| Plans that differ in one detail, in turn and at once, across appends and region writes | xarray | 1,064 | |

An axis of 753,888 hours, a million points, 47,000 regions and quantiles of 17 million cells agreed too.
Extreme values differed from xarray's only as the manual says, or where xarray overflows, rounds or divides by zero.

## What was found

- **`sel` by a list of dates cost the labels times the axis (220).** Each label searched every time for one that rounds to it. On 753,888 hours, 1,600 labels took 3.4 s, against 0.13 s by index.
  With 300,000, all five nodes spent a core on it for over five minutes, and went on after the client had left. That user's other plans waited meanwhile. Any slow plan may do the same.
- **`coarsen` forgot that a selection had cut its dimension (221).** A periodic step then joined a region's two sides, where it should have been refused. Over thirty other steps remembered the cut.
- `sort` and `rank` refuse `uint64`, as all functions do. `isin` took 0.2 s for 250 values, and 3.9 s for 1,000 on four times the cells. That was not traced.

## Not tried

Cut links, several machines, small memories with bricks of full size, the command line, and `differentiate` on faces. `recur` and xgcm's comparisons ran without faults.
