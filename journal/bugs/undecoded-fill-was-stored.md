# `put` stored the fill of an undecoded DataArray as data

**Found by** the clients' tester, with int32 cells, a float32 `scale_factor` and the fill -2147483647.

**Cause.** xarray converts the cells to float32 before it compares them with the fill.

**Fix.** Such cells are masked in float64 first, and unpacked afterwards, so a neighbour of the fill stays a value.

**Test.** `test_told.py`.

**Cost.** One more pass over such cells.
