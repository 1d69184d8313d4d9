# Regridded cells kept the grid mapping of their old grid

**Found by** a tester of datasets. An array with its mapping as a scalar coordinate had the same fault.

**Cause.** The `regrid` step kept the scalar coordinates and `grid_mapping`, and a dataset kept its scalars whatever its variables became.

**Fix.** The step drops the mapping, and the hashes of coordinates that were too large to keep. The Regridder adds the target's mapping as a scalar coordinate. A dataset leaves out a mapping whose variables have all left its grid, when it is stored, computed or exported.

**Tried or guessed first.** Dropping a mapping as soon as no variable names it would lose it in `map(gsw.sigma0)` or `drop_attrs`, which stay on the grid.

**Tests.** `test_a_regridded_dataset_has_the_mapping_of_its_new_grid` and `test_a_new_grid_without_a_mapping_leaves_none`.

**Cost.** A target that is one variable of a stored dataset does not carry that dataset's mapping, so the result has none until its next append.
