# Bounds that said only `days` were appended from another origin

**Found by** the tester of clients. GFDL's models write such bounds. An import converted the times and not the bounds, which then lay a year before their steps. `put` of the decoded file raised a `KeyError`, which was a regression. `put` of an undecoded file refused any bounds from another origin.

**Cause.** Bounds took their coordinate's units only if they had none, in three places.

**Fix.** One function, `inherit_units`, gives bounds of dates their coordinate's origin unless they have their own. Imports, series, exports and `put` use it. An append also applies it to stored bounds, so those that 0.4.0 stored as `days` take the next night. `put` converts undecoded bounds as it does decoded ones.

**Tests.** In `test_dated_cells.py`: `test_bounds_count_from_the_origin_of_their_times`, `test_a_series_joins_no_plain_days_from_two_origins` and `test_bounds_that_were_stored_as_plain_days_take_the_next_night`.

**Cost.** Such bounds are now dates, and not durations. If 0.4.0 stored them, an import from another origin is refused until one from the same origin, or a `put`, has been appended.
