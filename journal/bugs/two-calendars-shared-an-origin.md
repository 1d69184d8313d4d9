# Cells that count from the year 1 were joined two days apart

**Found by** the testers of clients and of files, with the bounds of a dataset.

**Cause.** The standard and the proleptic calendar were made one before the origin was read, though they differ before 1582.

**Fix.** Each origin is read in its own calendar.

**Tests.** `test_cells_that_count_from_the_year_1_differ_by_calendar`.

**Cost.** None is known.
