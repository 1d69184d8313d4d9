# Other variables and units were joined as the same

**Found by** the testers of files and of leads. "At 1.0 m" matched "at 10 m", `kg kg-1` matched `mol mol-1`, `mM` matched `mm`, and a variable with the array's name was never compared.

**Cause.** Each comparison threw away something that had been read: the point and sign of a number, the units that cancel, the case of a symbol, or the title.

**Fix.** Numbers in titles are compared as numbers. A ratio remembers what it is a ratio of, and an array of bare numbers remembers the first ratio that it took. Molar units, nautical miles and siemens have entries of their own. The array's name excuses a variable only if their titles agree.

**What is left.** A variable that has the array's name is still taken if either lacks a `long_name`. That is how the array's own cells look when they are put back.

**Tests.** `test_titles_with_other_numbers_differ`, `test_another_variable_is_refused_though_it_has_the_arrays_name`, `test_a_bare_number_takes_only_one_kind_of_share` and `test_a_share_of_mass_is_not_one_of_moles` in `test_told_apart.py`, and the tests in `cf/units.rs`.

**Cost.** None is known.
