# `xr.apply_ufunc` worked along the wrong axis

**Found by** an analyst's low-pass filter along time, which ran along longitude with no warning.

**Cause.** xarray takes any object that is not its own for a bare array. It ignores `input_core_dims`, and hands the object to the user's function. The guard in `__array__` looks for xarray among its callers, but by then the caller is the user's function.

**Fix.** xarray offers no hook, but it asks for each argument's class, and `__class__` can raise. A plan, or a dataset of plans, now refuses when the asker is `apply_ufunc`, `dot`, `cov`, `corr` or `cross`. `where`, `clip` and `fillna` go through the first. The message names the user's own call.

About 190 calls of xarray, NumPy, Dask and gsw were each run on a stored cube and on its DataArray, with a second operand in another order. Besides `apply_ufunc` in all its forms, `xr.cross` was wrong, and `xr.DataArray(stored)` lost its coordinates, so that later arithmetic went by position. It now keeps them. `xr.map_blocks` was right, and `dot`, `cov` and `corr` raised a `TypeError`. `pd.Series(stored)` holds the object and not its cells, which is evident and stays.

**Tried or guessed first.** Passing for a DataArray would give the right answer, but would read an array of any size into one machine, and would need xarray's private attributes. Refusing only calls with core dimensions is not enough, since two operands in different orders are also matched by position.

**Tests.** `test_xarrays_functions_refuse_a_plan` and `test_what_xarray_can_take_of_a_stored_array_is_right`.

**Cost.** `xr.apply_ufunc(np.exp, x)` and `xr.ufuncs.exp(x)` gave a right plan, and are refused too. `np.exp(x)` is the same. The guard knows xarray's functions by name, so the tests must run on each new release of it.
