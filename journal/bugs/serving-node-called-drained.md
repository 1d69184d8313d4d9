# `drain --wait` called a machine drained that had come back with a new disk

**Found by** the operator tester.

**Cause.** It followed the old node's id, and took its retirement for the end of the drain.

**Fix.** It fails if another node has that address.

**Tests.** `test_a_machine_that_returns_with_a_new_disk_is_not_called_drained`.

**Cost.** None.
