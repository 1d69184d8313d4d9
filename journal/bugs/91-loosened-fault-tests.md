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

## Tests that the fixes for 0.3.0 changed

Two reviewers who wrote none of the changes have read them. The second ran nothing.

| Change | Verdict |
|---|---|
| The test of a lone wrong vote fills two disks, where it used to fail all their writes for 3 s | **Less strict.** Two such disks now [count as lost nodes](../fitness.md), so the third replica's word commits unchecked, and the fault model calls that three faults. No test has the old trigger |
| Bounds on a rerun's reading leave out `bytes_checked` | **Less strict on cost,** as [reading shared tiles](06-shared-tiles-unread.md) needs. `appends.rs` now bounds it apart, and `plan_reruns.rs` does not |
| A token's check need no longer cost no message | **Less strict on cost,** by design. A node that is cut off must now refuse every token at once, which is stricter |
| The restore test dropped its revoked token; `test_spoiled.py` took 403 for any request; `bits.rs` stopped giving one name two shapes | Each was looser, and has been put right |
| The test of peak memory has four threads and 192 MiB, for a thread a core and 256 MiB | As strict on growth with chunks. It no longer bounds the peak with the default threads |
| A recovery under power cuts may take up to 100 moments, for 30, to finish once | Every assertion stays, and so do the first 30 moments |
| The test of full voters also uses up the room for small changes; a split waits the 2.5 s that a revocation took; `digits.rs` has six nodes | Only the set-up changed |
| A restore is ended through a node that was put back, and any other must refuse | As strict, with one more assertion |
| The checker allows a resubmit's 409 that spares an archive | A new excuse, but narrow, and with planted tests |
| Exports are not expected to show `bounds` or `grid_mapping`; a gap among `cftime` dates is compared | The first follows the new rule, and `test_restores.py` checks that both come back. The second is stricter |

**A wrong guess.** The first new run failed with `wrong-schema`. The binary and the reference came from different commits, on either side of a change to `diff`.

**Cost.** The new runs take about four minutes of one test worker, beside the others.
