# Dates in `noleap` and `365_day` were joined into the standard calendar

**Found by** the tester of clients. Two models' dates of the warmest day came out of `concat` 41 days early.

**Cause.** The clocks were found to agree, and then the attributes were compared as text. So `calendar` was dropped and `units` stayed. With two spellings of `units`, the dates became plain numbers.

**Fix.** Where attributes are merged, times of one kind keep the first operand's spelling. Otherwise their attributes go together.

**Tests.** `test_dates_that_are_spelt_in_two_ways_stay_dates`.

**Cost.** None is known.
