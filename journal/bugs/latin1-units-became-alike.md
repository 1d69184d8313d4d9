# Units in Latin-1 were joined if they differed only beyond ASCII

**Found by** the tester of the fixes for files.

**Cause.** Each byte that was not UTF-8 became U+FFFD, so `mg/m²` and `mg/m³` were the same text.

**Fix.** Such units are read as Latin-1, in NetCDF-3, NetCDF-4 and Zarr. That keeps every byte. An array that has stored the mark takes any units that would have given it, and the first of them settles what later parts must have.

**Tried or guessed first.** Reading every attribute that way would make tonight's `long_name` differ from the stored one. The NetCDF-3 library keeps no raw bytes, so they are found again in the header.

**Tests.** `test_units_in_latin1_that_differ_only_beyond_ascii` and `test_units_that_were_stored_with_a_mark_take_one_spelling`.

**Cost.** None is known.

**Later.** The third new tester of clients showed that the mark was also accepted in a new part, where xarray puts it. Only the stored array may have it. See `test_units_with_a_mark_are_not_taken_for_known_ones`.
A search that failed also used up the rest of a NetCDF-3 header. See `test_junk_after_other_units_does_not_hide_latin1`.
Refusing every mark in a new part stopped `put` of `°C`, so only one that stands for a power is refused: `test_a_mark_may_stand_for_a_degree`.
