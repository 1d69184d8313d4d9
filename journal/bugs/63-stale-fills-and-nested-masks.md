# `put` masked real values, and lost nested masks

**Found.** By the clients' tester. After `da -= 273`, a cell that equalled the file's fill became NaN. A list of lists of masked arrays stored -999.

**Cause.** The fills in `encoding` were applied again, though xarray had applied them. `np.ma.asarray` looks only one level into a list.

**Fix.** Only the fills that xarray's exact comparison cannot have matched are applied. Lists are stacked level by level. An `xarray.Variable` keeps
its dimensions' names, and a list of DataArrays is refused.

**Test.** `test_inputs.py`.

**Cost.** None.
