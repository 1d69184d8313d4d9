# A dataset lost its scalars, kept one twice, or was refused for one

**Found by** the tester of clients, who showed four faults in the Python client.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| `Dataset(sea, attrs)`, which a message advises, dropped the scalars and the grid mapping | It took only the arrays | It keeps the scalars of a Dataset | `test_new_global_attributes_keep_the_scalars` |
| `assign` to a scalar's name stored a dataset that could not be read | Both were kept | The variable replaces the scalar | `test_assign_replaces_a_scalar` |
| `put` refused a raw Dataset whose scalar has a `_FillValue`, which 0.4.0 took | Scalars were not decoded | They are decoded as coordinates are | `test_put_decodes_raw_scalars` |
| xarray could not write `to_xarray(chunks={})` if it had bounds or durations | Their encoding had units and no type | Under Dask it has both | `test_xarray_writes_a_dataset_that_dask_holds` |

A Dataset that is made from a dict of plans has only those. The manual shows how to rename a variable and keep the scalars.

**Cost.** None.
