# An independent check of revised rows, shared work, rims and cascades

A tester who had written none of them tried these on clusters of five to eight processes at e3666de3, through the Python client, HTTP and the command line.
No cell was wrong, and no data was lost. One kind of job no longer fitted in the least `--memory`, and one odd plan had become slower.

## What was tried

| Subject | Trial | Compared with |
|---|---|---|
| Revised rows | Ten archives with parity had seven nights each of appends and replaced days, and eight reruns a night. Between those, nodes were killed or left down, and bricks and totals rotted. Four pairs of nodes then died in turn. Three archives were begun by 7232c914 | xarray, a NumPy smoothing, or a run with no reuse |
| Repair of stripes | Twice, a node was erased under a job, while a second had rotted and a third paused. After the repair, two others died | NumPy |
| Shared answers | Ten readers made 5,000 reads of four boxes, beside clients that stalled or reset. Versions changed, copies rotted and two nodes paused. A revoked token then got 401, and a purged version 410 | The cells that were sent |
| Twins and shared loads | Fourteen rounds each had 14 equal or nearly equal reductions, with cancels, purges, a replaced source, rot, pauses and kills. Half had 64 MiB of memory, and streams that were slowed, stalled and reset | xarray |
| Rims | Rims that 7232c914 stored were flipped, cut short, swapped and rolled back, with an append, a region write, and two nodes down | NumPy |
| Private halos | A node rounded upwards in four reruns with parity. It was named each time | NumPy |
| Many passes | 150 smoothings had subnormal, huge, infinite and negative zero cells | The bits of b37e4320 |
| Cascades and rolls | 500 random chains had cut axes, folds, other grids and a final sum or scan | The bits, chunks and labels of b37e4320, and xarray for plain ones |
| Reruns of cascades | 258 runs of chains of seven types included reruns after appends, single changed cells and other cuts | xarray |
| Unlike speeds | The history check ran with `lag`, `rot` and `erase`, and a sweep with `lag` on the bad streams. Both had parity | The promises |

## What was found

- **A long chain could fail with `--memory 64MiB`.** Three chains of rolls and shifts, on arrays of 5 to 27 MB, needed 67 to 69 MiB for one brick. The first was tried again, and ran with 96 MiB, and with 64 MiB at b37e4320.
  The planner allows a cascade's brick 48 MiB by its own count, and a node seems to reserve about 1.4 times that. The failure is explicit, and names the remedy. A later change allows 128 MiB, and was not tried.
- **One of the 500 chains sent four times the messages,** and took 42 s where b37e4320 took 20 beside it. It has reductions between its stencils, and bricks of 32 KiB. The cause was not sought.
- **The history check seems never to take a halo from a node's own bricks.** That needs thin rims, which its small bricks do not have, and only the simulator can force them. This comes from reading the code.

## What was not tried

No archive was large enough to gain shards, and no array to be laid in patches. Twins all had one user, and no cascade had a cube's faces.
Repair was checked for its cells, and not for going ahead of jobs. The only miscalculation was another rounding.
