# Unlisted dates of steps and of stations guarded the wrong appends

**Found by** the tester of [the last fix here](dates-of-stations-hid-those-of-steps.md). Days such as `02.01.2020` were appended twice beside the dates of stations, and February's stations were appended beside January's. New stations were refused if their dates lay among the stored ones, which was a regression.

**Cause.** The dates that an import does not keep were noted only if they were unambiguous, only beside other unlisted ones, and only as a span. Nothing compared them in an append along another dimension.

**Fix.** One pass notes the dates of any form along every dimension that is left without a label. Those that are called time are the steps': they keep their span, and get a hash that later stations must match. The hash of joined parts is that of the whole, so it holds as the steps grow. All others keep their set of days, and refuse only a part that shares one. A series notes those of all its files.

The test of that showed that a series dropped its first file's record, with the attributes that describe values. So it also forgot its grid mapping, and its first append could be in any projection. It now keeps the record, and `test_maps_in_other_projections_are_refused` checks that append.

**What cannot be fixed.** If neither is called time, new stations of other days cannot be refused. `v(a, b)`, with new dates along `a` and changed ones along `b`, is also a sound night whose stations were calibrated again (`test_further_dates_stop_no_new_step`). The two differ only in names. The manual says to list such dates as coordinates.

**Tried or guessed first.** Keeping the dates that are called time in place of the first ones would refuse the next file of an array from 0.4.0, which has the others as its coordinate. A check for repeats within a series was written and removed: a series along such a dimension needs `--key` anyway.

**Tests.** In `test_told_apart.py`: `test_steps_are_taken_once_beside_the_dates_of_stations`, `test_new_stations_need_the_dates_of_the_steps`, `test_the_dates_of_new_stations_may_lie_among_the_others` and `test_a_series_knows_the_unlisted_dates_of_all_its_files`.

**Cost.** New stations that share a day with stored ones need `--key none` once. Unlisted dates that are called time and change each night, such as a forecast's, need `--assume-same`. A late step whose dates are not called time is taken if its day is new. Past 32,768 days, only spans are kept.

**Later.** The tester of this fix found three regressions. Text in an unknown codec failed the import of another variable, and is now passed over where dates are only noted. The same dates in float32 and float64 were refused, so the record also has their sum, which is compared within the rounding if either is float32. A region with corrected dates left the old hash, and now replaces it if it covers the dimension. After a smaller one, the next station needs `--assume-same`, since a hash cannot be patched. See `test_unreadable_text_stops_no_other_variable` and `test_unlisted_dates_may_be_rounded_or_corrected`.

The tester of that change found two more. A region over one station replaced the dates of all, so the others' days could be appended twice: only a region that covers the whole array replaces them now (`test_a_region_of_one_station_keeps_the_dates_of_the_others`). After corrections station by station, the next station needs `--assume-same`. And in float32, days 1, 5 and 9 passed for 4, 5 and 6, since only their sum was compared. The record now also keeps the first 256 dates, about 3.5 kB, and each must agree (`test_float32_dates_need_more_than_the_same_mean`). Later dates in float32 are still compared only by their sum, since each file of a series carries this record. That was [fixed in 0.6.0](124-late-float32-dates-were-compared-by-their-mean.md).
