# Long lists, long formulas and long lines

## The problem

A job's formulas held every position, group and place that its steps listed, and stopped at 4 MiB. On ERA5's 753,888 hours, `interpolate_na`, derivatives,
integrals, fits, `idxmax` and `concat` were refused. So were 40,000 points, 47,000 regions, 17 arrays, 257 steps, the median of a 0.05 degree map, and coordinates past 64 MiB.

## Where lists are kept

| Option | For | Against |
|---|---|---|
| Raise the limit | No work | Each job logs megabytes in its record, and every look at the job carries them |
| Store each list as an array | A worker fetches only its bricks' part | The planner does no I/O, so lists need a stage of their own, and a gather needs a first pass to learn its places |
| **Pack them, and keep them as counted pieces** | Garbage, quotas and relays already handle such pieces. Requests, witnesses and backups do not change | Every worker of a stage holds its whole lists |

A list is packed by how its stride changes, on the bits of its words. A century of hours as float64 nanoseconds takes under 600 bytes. Equal lists are kept once,
which matters for `interp`: eight gathers in three dimensions have six lists between them. Its old labels are now looked up by those same lists, where they were two further floats for each point and dimension.

The first draft of that marked a point outside the grid by a missing new label. That gave an infinity beside an infinite cell, so the mark stayed in the old labels.

The record keeps formulas without their lists, so the catalog must never project a gather. It did, to see whether a job reads its own output.

## Long formulas

A pass has a step for each tile of each operator, and schedules them by recursion. 3,000 operators would take hundreds of megabytes and overflow a thread's stack.
So a run of 24 or more functions of cells becomes one *chain*, which takes 2,048 cells at a time through all its links. Its speed has not been measured.

A formula of 1,500 steps on two arrays first had 96 stages. Each term took the grid of its first operand, and the long sum was copied or stored to meet it. A long formula now keeps its grid.

## Long lines

Raising the limit on a line would have served one size. A quantile of more cells is instead found by the digits of its values' order, 16 bits at a time, from `bins`, `cumsum` and two functions of cells.
It needs no new exchange, and its memory does not depend on the line. It has about eight stages for each digit, so it is slow to start, and each value is searched for by itself.

With groups, the group is a second key of `bins`, and each cell looks up its group's digits so far. Counts of 16 bits for each group would be larger than the cells, so a reading then finds 8.

## Coordinates

An array's labels may now take 256 MiB, in the same pieces. An append sends its witnesses only the coordinates that differ from the stored ones.
This is the least that works. Such labels travel as base64, and every plan that needs labels loads them all on three nodes. The better design keeps a large coordinate's pieces apart,
and loads them only for the steps and clients that want its values. That touches appends, exports, Zarr URLs and the Python outline, and was not begun. An import still leaves out coordinates past 62 MiB.

## The sizes, run once

Five debug nodes with `--memory 512MiB` ran each of these, and every answer matched xarray or NumPy. Ten times these sizes was not tried.

| Case | The fullest node, MiB |
|---|---|
| Eight calculations along 753,885 hours | 394 to 465 |
| A million points along a track | 617 |
| 47,000 regions, 200 × 200 bins, 30 arrays, 1,500 steps | 239 to 248 |
| The median of 3600 × 7200 cells; a quantile by months of 17 million | 436; 442 |

## What is left

- A worker unpacks a stage's lists on a thread that passes messages, and their memory is outside the ledger. The queue does count it.
- A `concat` of `n` parts lists `n` places for each cell, and each brick fetches a tile of every part. It needs an index that takes nothing outside its part.
- Points in no order make every brick take most of the source. Sorting them by tile, and back afterwards, would mend that.
- A quantile with a window or over 4,096 groups, and the other functions of lines, still stop at 16,777,216 cells.
- Regions have no `std` or `median`.
