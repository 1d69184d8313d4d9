# A lead time in plain `hours` was added to a date as days

**Found by** the tester of clients, with a forecast's start in `days since` and its lead time in `hours`. The sum was labelled as a date.

**Cause.** Units were compared only if both operands were times, and only xarray's own mark makes a duration.

**Fix.** Adding to or subtracting from times also refuses a quantity whose `units` are another unit of time. One that the plan has just scaled by the very number that converts it passes, as in `start + lead / 24`.

**Wrong at first.** Any product among the quantity's steps excused it. The tester of the fix got wrong dates through a mask, and `2 * lead` passed too.
The next tester found that a factor from before `assign_attrs` counted, and that rounding or filling a converted array had it refused. Both are mended.

**Tests.** `test_plain_hours_are_not_added_as_days` and `test_a_conversion_counts_only_since_the_units_were_given`.

**Cost.** A lead time that was converted by an earlier job, by xarray, or before a reduction, a `where` or another product needs its new units from `assign_attrs`.
The tester counted that as a regression. It stays, since such an array says `hours`, and cannot be told from one that counts them.
