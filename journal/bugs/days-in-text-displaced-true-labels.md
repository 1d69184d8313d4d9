# Days such as `02/01/2020` displaced true times, and spoiled an order

**Found by** the third new tester of clients. These were regressions of [the fix for such days](day-in-text-was-appended-twice.md). Files were sorted by the hour alone, a scan was stored twice under a new processing date, and a calibration date stopped a series.

**Cause.** Such a day was ranked only against other labels of one dimension, was looked for along every dimension, and was skipped in a sort that went on to the next label.

**Fix.** It counts only where the steps have no other label. Files are sorted in each possible reading, and stay as listed unless all agree. The tester also found forms that did not match, and that a scalar duration hid the day. Those are mended too.

**Tests.** `test_such_days_give_an_order_only_if_all_readings_agree`, `test_such_days_give_way_to_a_true_time`, `test_such_days_are_only_data_if_they_date_no_step`, `test_a_scalar_duration_does_not_hide_such_a_day`, and three more forms in `test_a_day_in_any_countrys_order_is_appended_once`.

**Cost.** If such a day is a scalar coordinate and the only label, it is the key, so an append asks for another key if it never changes.

**Later.** The tester of this fix showed that it sorted the year 00 before 99, and read the end of a span of hours as a zone. A change of century is now one more reading, and a zone is compared but not applied.
