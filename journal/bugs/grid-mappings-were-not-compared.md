# Maps in different projections were joined

**Found by** the tester of files, with tiles of two UTM zones that have the same `x` and `y`.

**Cause.** A grid mapping says everything in the attributes of another variable, and nothing read those.

**Fix.** `Meaning` has the mappings that a variable names or has as coordinates. An array keeps them in its hidden record. They are compared by kind and by CF's parameters, to the precision of float32, and by their WKT or PROJ text only if they share no parameter.

**Tried or guessed first.** Comparing every attribute would refuse sound appends, since GDAL adds each file's extent and every release of PROJ words its WKT differently.

**Tests.** `test_maps_in_other_projections_are_refused` in `test_told_apart.py`, and `spellings_of_one_mapping_agree_and_no_others_do`.

**Cost.** An array from an earlier release has no record of its mapping, so its next append sets it.
