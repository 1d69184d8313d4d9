# Cells with `NaT` were refused by an array of int64, with advice that could not be followed

**Found by** the tester of the fix for dates in datasets.

**How it showed.** "The new cells are float64, not int64; convert them first."

**Cause.** Integers have no missing cell, and an append never changes an array's type or rewrites its cells.

**Fix.** The refusal stays, since each way round it is worse. Storing the least int64 made means wrong before. Storing all dates as floats would round nanoseconds. Changing the type in an append would rewrite the archive, and could round it too. So the refusal and the manual say how to make the array floats, after which the append works.

**Tests.** `test_whole_dates_take_a_missing_one_once_they_are_floats`.

**Cost.** None.
