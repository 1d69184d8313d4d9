# The dates of stations hid the dates of steps

**Found by** the third new tester of clients. A night was appended twice.

**Cause.** An import kept the unlisted dates of only the first dimension that had any. The dimension that grew then had no key.

**Fix.** Unless that dimension is called time, the dates along each further dimension that has no coordinate are kept too.

**Tests.** `test_the_dates_of_stations_do_not_hide_those_of_steps`.

**Cost.** Such dates are coordinates, so a later file in which those of the stations differ is refused.
