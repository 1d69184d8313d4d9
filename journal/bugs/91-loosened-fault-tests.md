# Fault tests that had been loosened

**Found** by a reading of the project's history. Tests and checker rules had been eased after failing runs, some with no review, and CI ran 8 of the
history check's 14 kinds of fault. Somebody who wrote none of them has now judged each.

**Cause.** A failure was explained, and the test was then changed to allow all that the explanation covered, or more.

## Restored or narrowed

| What was excused or avoided | Now | Did it hide a fault? |
|---|---|---|
| CI left out `undrain`, `remove-dead`, `erase-in-repair`, `restart`, `black-out` and `miscalculate` | Every kind runs, and a new kind gets a run without being listed. The miscalculating node must be named | Yes: `miscalculate` failed, on attributes that one node served |
| The simulator let a job fail on rotted kept work, and `damage.rs` let a rerun share a damaged tile | Both excuses are gone | Yes: [tiles were shared unread](06-shared-tiles-unread.md) |
| No reuse was owed across any miscalculation | Only if `status` shows that the node may have been named or cleared in between. It has planted tests | None seen |
| No reuse was owed in the quiet phase for a job that ran under faults | Only if a later fault lost or moved files. So it is owed after a black-out, which is when jobs fail (`test_planted_reuse.py`) | None seen: both such resubmits in seven black-outs reused all that was owed |
| An upload could fail in a rolling restart, which is "no fault" | It may not | None seen in eight rolling restarts |
| `damage.rs` took a fresh cluster for each harm, so nothing was damaged during a repair | The `rot` fault strikes its nodes three times, two seconds apart, under load | None seen |
| A healthy append no longer had to do without substitutes | That depends on timing among real processes, so the simulator holds it (`unexcused.rs`) | No |
| The simulator excuses "no majority" for a fault on any second node | The ledger cannot tell which shard was tied, so the excuse stays. A scripted test holds the job to committing when that node is no replica (`unexcused.rs`) | No |

## Left as they are

| What is allowed | Why |
|---|---|
| Under faults, one reused chunk is enough | The replicas that have the rest may be down |
| An upload fails in the simulator if every holder of a part had a fault | Its cells are not confirmed until it commits, and it fails explicitly |
| A voter stays draining while fewer than five nodes serve | The catalog needs it, and its data must still have moved |
| The recorder draws no result over 64 MiB, and does not lengthen an inner time axis | Both refusals are documented, and name their cause |
| `full.rs` takes a refusal for a failure | Both say `full`, and another test has the failure |
| A 410 during a purge | It needs a purge of a version that could have been current |
| Any 409 on `node remove` | The run fails unless the removal is accepted in the end |
| A disagreement while a node miscalculates, which in a sweep is the whole run | Cells are still compared, and naming a sound node is still an error |
| Costs are the least of three runs | Repair adds to them. A cost that grows with the array grows in all three |
| Cases are left out with the oldest libraries | Those give no right answer to compare with, and the newest run them |
| The test of recovery keeps a copy of each shard | Three lost copies are beyond any system |
| Twelve blocked I/O tasks, for twenty | The pool's size now follows the cores |
| The reference accepts empty periods; the recorder counts dates past 2262, and makes its tokens first | The tests were wrong |
| Waits of 1 s and 5 s in two scripted tests | They let the tests reach their cases, and no assertion changed |

**A wrong guess.** The first new run failed with `wrong-schema`. The binary and the reference came from different commits, on either side of a change to `diff`.

**Cost.** The new runs take about four minutes of one test worker, beside the others.
