# A second undo took its charge from the wrong version

**Found by** the tester of the operator's tools.

**How it showed.** Shared cells were charged twice, and `prune` misreported its gain.

**Cause.** A restore discharged later versions in order, whether or not they shared its bricks.

**Fix.** A name notes which restore took each version's charge, and the next restore follows that.

**Tests.** `a_second_undo_takes_its_charge_from_the_first`.

**Cost.** One stored field. Not timed.
