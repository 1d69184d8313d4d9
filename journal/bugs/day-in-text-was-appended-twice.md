# A day such as `02/01/2020` could be appended twice

**Found by** an earlier tester of connectors. It was listed as a mistake that cannot be seen.

**Cause.** Such a text names no one day, so it did not count as a time, and its variable was not kept.

**Fix.** Finding a repeat needs no order. If an array has no other time, such dates are kept as a coordinate and become its key. They never order files. An array that lacks the coordinate records their range in each of the three possible orders, and refuses a part that overlaps in all three.

**Tried or guessed first.** Working out the order from a day above 12 would fail for the first twelve nights, and would be a guess.

**Tests.** `test_a_day_in_any_countrys_order_is_appended_once` and `test_such_days_are_joined_as_listed_and_never_by_their_text`.

**Cost.** If such dates repeat, as those of several stations do, an append asks for a key, as it does for any other dates.
