# A dataset's export merged heights with depths

**Found by** the tester of clients, whose two variables had `z` positive up and positive down. The file had one `z`, although `compute` refused them.

**Cause.** The export compared only `units` and `calendar`.

**Fix.** It compares `positive` too, with that of the first variable that has one.

**Tests.** `test_an_export_does_not_merge_heights_with_depths`.

**Cost.** None is known.
