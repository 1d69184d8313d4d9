# Writing to `to_xarray().values` was lost

**Found.** By the connectors' tester. The next `put` committed the cells unchanged.

**Cause.** Each use of `values` read a new copy.

**Fix.** Cells that have been read whole are kept, as xarray keeps a file's.

**Test.** `test_inputs.py`.

**Cost.** Such a DataArray holds its cells in memory once `values` has been used.
