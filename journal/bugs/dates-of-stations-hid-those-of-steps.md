# The dates of stations hid the dates of steps

**Found by** the third new tester of clients. A night was appended twice.

**Cause.** An import kept the unlisted dates of only the first dimension that had any. The dimension that grew then had no key.

**Fix.** Unless that dimension is called time, the range of the dates along each further dimension that has no coordinate is noted, and an append must lie outside it.

**Tried or guessed first.** Keeping them as coordinates made them part of the grid. The tester of that fix showed that a new date of calibration then stopped every append.

**Tests.** `test_the_dates_of_stations_do_not_hide_those_of_steps` and `test_further_dates_stop_no_new_step`.

**Cost.** An append whose dates lie among the earlier ones needs `--key none`.
