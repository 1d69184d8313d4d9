# A lead time in plain `hours` was added to a date as days

**Found by** the tester of clients, with a forecast's start in `days since` and its lead time in `hours`. The sum was labelled as a date.

**Cause.** Units were compared only if both operands were times, and only xarray's own mark makes a duration.

**Fix.** Adding to or subtracting from times also refuses a quantity whose `units` are another unit of time. One that the plan has just multiplied or divided passes, as in `start + lead / 24`, since it keeps its old `units` whatever it counts.

**Tests.** `test_plain_hours_are_not_added_as_days`.

**Cost.** A lead time that was converted by an earlier job needs its new units from `assign_attrs`. `start + 2 * lead` is still not checked.
