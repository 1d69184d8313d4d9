# A missing time became a huge number

**Found by** the testers of analyses, of clients and of leads, in `pad`, `coarsen`, `concat`, `idxmax` and `cumidxmax`.

**Cause.** The planner's own reading of a coordinate's numbers did not know that the least int64 marks a missing time.

**Fix.** It gives NaN for one.

**Tests.** The `missing` cases in `test_every_label.py`.

**Cost.** None is known.
