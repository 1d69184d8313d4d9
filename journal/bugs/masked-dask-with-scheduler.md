# `put` stored fills as data once a Dask scheduler was set

**Found.** By the connectors' tester. Masked cells became -999, and decoded floats were cut to integers.

**Cause.** With a scheduler, the type and the mask were checked on the lazy slice, which was computed afterwards.

**Fix.** `Slicer` always computes a slice before it is checked.

**Test.** `test_inputs.py`.

**Cost.** None.
