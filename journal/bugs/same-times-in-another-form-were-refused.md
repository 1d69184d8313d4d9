# The same times in another form were refused

**Found by** the testers of analyses, of clients and of files.

**Cause.** `concat` asked for the length of a unit before it saw that nothing needed converting. A series compared a shared coordinate of times by its numbers.

**Fix.** `concat` converts only units that differ, and a series compares instants.

**Tests.** `test_times_that_give_no_dates_are_joined_in_the_same_units` in `test_meanings.py`, and `test_a_series_takes_the_same_times_in_other_units`.

**Cost.** None is known.
