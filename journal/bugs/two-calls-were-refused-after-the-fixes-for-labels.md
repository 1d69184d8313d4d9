# Indices from netCDF4 and a histogram of two datasets were refused

**Found by** the second new tester of clients. Both were regressions.

**Cause.** Lists kept their masks, and xarray makes any masked array floats. A key was named for its variable alone, so `model.temp` and `obs.temp` clashed.

**Fix.** A mask that hides nothing is dropped, and keys that would clash keep their whole names.

**Tests.** `test_masked_arrays_with_nothing_masked_stay_integers` and `test_one_variable_of_two_datasets_has_a_histogram`.

**Cost.** None is known.
