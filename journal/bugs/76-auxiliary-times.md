# The guards on times missed an auxiliary time

**Found by** the connectors' tester. A WRF day was appended twice, and a forecast was replaced by its last step.

**Cause.** Series, appends, regions and the guard against dropping times each had their own idea of an array's times.

**Fix.** `cf/clock.rs` is the one definition, and `series/follow.rs` applies it to appends. A dimension's own durations count as times.

**Wrong guesses.** The first fix looked at the surest time alone. A reviewer showed that it refused February as a repeat of January, by their `year`, and new
members by their shared start. Unless a time clearly is the dimension's clock, a step is now a repeat only in all its labels.

**Tests.** `test_times.py`.

**Cost.** An append along a dimension that only a time labels must follow that time's order, if it has had one.
