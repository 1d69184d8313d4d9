# `put` masked real values, and lost nested masks

**Found.** By the clients' tester. After `da -= 273`, a cell that equalled the file's fill became NaN. A list of lists of masked arrays stored -999.

**Cause.** The fills in `encoding` were applied again, though xarray had applied them. `np.ma.asarray` looks only one level into a list.

**Fix.** Only the fills that xarray's exact comparison cannot have matched are applied. Lists are stacked level by level. An `xarray.Variable` keeps
its dimensions' names, and a list of DataArrays is refused.

**Wrong at first.** I took it that xarray matches any fill that equals its mark. It converts the cells to float32 first if the scale is float32, and so
misses -2147483647. The tester of this fix showed fills stored as data.

**Test.** `test_inputs.py`.

**Cost.** None.
