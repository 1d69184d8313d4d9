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

## Tests

New steps in `draw::plan` would have changed the workload of every seed in the fault tests, so they are in `draw::analysis`. A sweep of 120 further seeds on a real cluster found one
fault, twice: beyond an infinite end cell, `interp` gave that infinity. It had relied on a NaN position to spoil the result, but the line's formula has a case for infinities that ignores the position.
