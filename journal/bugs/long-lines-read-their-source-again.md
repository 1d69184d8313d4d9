# Steps on long lines read their source dozens of times

**Found by** the tester of analysis, with `idxmax` on 17,000 days and a first exceedance of float64.

**Cause.** A pass goes along time first, but its cache was sized for one tile. Narrowing was also decided by the type of a line's input, and not of the table that it is made from. The script for float64 passed, but 10,000 days still took more tiles than a pass keeps.

**Fix.** The cache holds a whole lane's tiles if several lanes share them. Narrowing goes by the widest table that is fetched.

**Tests.** `test_narrowing_long_lines_reads_what_explain_says`, and `lines_are_sized_by_the_tables_that_they_really_take`, which also covers the trend of a thinned array. The first passed without the fix on 128 longitudes, so it has 144. It then read 12.9 times what `explain` says.

**Cost.** Not timed. Such a pass reserves a larger cache, and some plans narrow sooner.
