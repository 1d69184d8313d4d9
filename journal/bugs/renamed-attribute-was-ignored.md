# A renamed NetCDF-3 attribute was ignored

**Found by** the clients' tester. After `missing_value` was renamed to `_FillValue`, -999 was stored as a value.

**Cause.** The NetCDF library pads a shorter name with zeros, and `netcdf-reader` keeps them.

**Fix.** Every name ends at its first zero.

**Tests.** `test_odd_inputs.py`.

**Cost.** None.
