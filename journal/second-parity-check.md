# A second check of parity and the analysis steps

Two models that wrote none of the changes after 85edf82c checked them in turn, on real local clusters, through Python.
The first found one wrong answer, which is fixed. The second repeated those runs after the fix and added more. It found no other wrong answer, and no loss.

Scans and stencils were compared bit for bit with NumPy code that adds in the documented order. Other steps were compared with xarray, gsw or NumPy, some within a tolerance.
The machine's load was about 100, so no time here is a benchmark. [The first check](parity-check.md) lists the promises.

## The wrong answer

Commit 65e22dbd reduces a transposed array where it is stored. It reordered the axes, but not the marks of those that had been dropped.
So `x.transpose("time", "lon", "lat").isel(lat=1).max("time")` committed one cell in place of five. Of 180 such plans, 24 were wrong and 36 raised errors.
Since c1fcf904 the planner leaves the reduction in place if an axis has been dropped.

## What ran

All were right, except as the table says.

| Run | On d0bdefab, before the fix | On 61d7226e |
|---|---|---|
| Reads after erasing two of 7, 10, 13 or 25 nodes, just after a commit or a repair | 62 | 98 |
| Outputs of two writers on 13 nodes, while pairs were killed, paused or erased | 825, under 10 faults | 748, under 16 |
| A reader beside them, which must get a whole version and no older one than was reported | Not checked | 350 reads |
| Jobs on striped sources, most with kills, pauses or rot | 125 | 110 |
| Three lasting losses among 12 nodes, and then further pairs | Exact | 72 reads and jobs |
| Resubmits of cancelled jobs, with nodes down | 13 | 21 |
| Resubmits with one or two holders down, after which two more nodes were erased at once | | 36 |
| Checks of quotas | 8 | 8 |
| Seawater, regions, bins, regridding and other analyses | 1,128 | 502 |
| A transposition, a scalar selection and a reduction | **120 of 180** | 180 |
| Random chains of up to four steps, with a transposition or a coarsening | The same bug showed | 4,043 |
| Coarsened or transposed plans, run again after appends and region writes | | 1,416 |

- **The chains** drew from over 30 kinds of step, on arrays of two to four dimensions. Each also had the same bits, labels and chunks as on 85edf82c. Both builds refused 25 more.
- **The 36 resubmits** followed 9 failed jobs, 9 cancelled ones and 18 that had committed. Each of the last 27 counted every brick as reused.
- **A job is sometimes slow to fail** when all but the catalog's five voters are killed. Of five timed runs on 12 nodes, four failed in 17 or 18 s and one in 133 s. Two other jobs were cancelled after 40 and 60 s. All seven ran before 31711fa4, and the cause was not sought.

The second model also ran all of these on a trial build with the tally's cheaper recount and the even number of stripes for each keeper. All were right.

## Reading the commit path

The second model read the tally, `worker/keep.rs`, the catalog's commit, and the changes to the store's syncing. It found no way to commit with a missing place or unsynced data, or with fewer votes than three less the known losses.

- A keeper votes only after its parity is sealed. A stripe is whole only if both keepers' votes and imprints match each holder's. The catalog counts the places again.
- A remnant loses its stripe before any counting, so each of its members needs three receipts.
- A keeper that folds an earlier copy marks its vote as kept work, to which losses add no weight.

## Changed tests

Each is compared with 40464995.

| Change | Verdict |
|---|---|
| The history check's rule `no-reuse`, and its planted cases | Commit 27bacaa9 weakened them, and 31711fa4 restored them byte for byte. The count that the rule reads now includes bricks that only a keeper reused. The simulator's `precedents/losses.rs` bounds the tiles that are really computed |
| Two counts of tiles in the simulator's `precedents.rs` | As strict. They are still equalities, and allow no more work than before |
| `planner/drawn.rs`, for coarsening in one pass | As strict for the old operators. The new one's inputs are not on the grid, and have their own check |
| The other changes | As strict or stricter. Most follow a new interface or behaviour, or add parity or several disks |

The simulator's decoder does not assert that a tripled place's three copies are on different nodes.

## Not covered

- Coarsening in one pass was in none of the builds that the testers ran. Their scripts were then run unchanged on the final engine, and found no wrong answer.
- The disks were in memory, so syncing was checked only by reading. No power was cut.
- No run had a partition, lost messages, a miscalculating node, racks, or several disks on a node.
- Arrays had at most about 80 MB. Small bricks and settings sent them down the paths of large jobs.
- The test suite, the simulator and the history check were no part of these runs.
