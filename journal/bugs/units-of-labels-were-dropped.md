# Hours passed for days, and centimetres for metres

**Found by** the testers of analyses, of clients and of leads.

**Cause.** Python dropped labels' attributes in five places. The planner skipped its check of units for any duration, but converted only marked ones. `concat` compared each part only with the first, `transform` compared nothing, and cells that are durations were never compared.

**Fix.** Python passes attributes on, and `Scale` converts or refuses. `concat` joins coordinates by the function that a series uses.

**Tests.** `test_metres_are_not_centimetres`, `test_hours_are_not_days` and `test_durations_in_other_units_are_refused` in `test_meanings.py`.

**Cost.** `transform` refuses `target_data` whose units are stale, as after `depth / 100`, until `assign_attrs` corrects them.
