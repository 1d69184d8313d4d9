# Labelled cells were taken by position

**Found.** By the clients' tester. `assign_coords(area=area)` reversed the areas of a grid that ran north to south, and `da.where(stored)` applied a
mask unturned.

**Cause.** `assign_coords` kept only the value's cells. xarray takes any foreign object through `__array__`, which loses the names. `np.asarray` also
had no limit.

**Fix.** A value's labels must equal the array's, unless it replaces that very coordinate. `__array__` refuses a call that comes from inside xarray,
other than from a constructor, and anything past 1 GiB.

**Rejected.** Removing `__array__` would have broken `np.asarray(stored)` and plotting. xarray has no hook for a foreign labelled array, so the
caller's frames are looked at.

**Wrong at first.** The check missed DataArrays in Dask, whose cells are taken later on a worker. It now also runs when Dask tokenizes the array.

**Test.** `test_labelled.py`.

**Cost.** `values`, `compute` and `np.asarray` of a selection above 1 GiB are refused, as documented. `read()` still takes any size.
