# `interp` and `transform` left their new labels packed

**Found by** the fourth tester of clients.

**Cause.** The labels went to the cluster with their attributes, but without the decoding that `put` and `assign_coords` apply. Cells were found at the stored numbers. The result kept `scale_factor` and `_FillValue`, so a reader would label them with other places.

**Fix.** Python decodes the labels first. The planner leaves fills and packing out of every coordinate that comes with a plan, as it does in `assign_attrs`.

**Tried or guessed first.** Refusing such attributes in a plan, as an upload does, would stop saved plans whose labels have a harmless `_FillValue`.

**What is left.** `sel`, `isin` and the edges of bins take a DataArray's bare values, as xarray does. They store none of its attributes.

**Tests.** `test_new_labels_are_decoded` and `test_written_labels_keep_no_packing` in `test_meanings.py`.

**Cost.** A plan that was saved with packed labels still uses their stored numbers, and must be saved again.
