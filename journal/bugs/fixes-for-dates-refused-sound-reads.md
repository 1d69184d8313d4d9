# The fixes for dates refused a sound `polyval` and a sound lazy read

**Found by** the tester of the fixes for labels. Both were regressions.

**Cause.** Python compared two spellings of digit dates as text. A lazy variable was held to the type of its first cell, which only Dask needs.

**Fix.** The cluster compares the digits, by their layout and calendar. Lazy dates take their type from the first and the last cell, as in xarray, and only Dask holds blocks to it.

**Tests.** `test_a_fit_along_digits_takes_any_spelling_of_them`, `test_dates_that_run_past_2262_are_read_lazily` and `test_lazy_dates_from_an_old_origin_may_begin_with_land`.

**Cost.** One more request for a fit along digits, and one more cell read for each lazy variable of dates.

**Later.** The tester of this fix showed that its check never fired, since `clip` meets each bound only with the cells. Our test had passed because its numbers were no dates. The check is now a `where`, the test asks for its message, and labels cannot bring a calendar of their own.
