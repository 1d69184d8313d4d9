# A NetCDF-3 file without its last time was imported

**Found by** the tester of files.

**Cause.** A named fill counted as a gap only in a variable of several dimensions.

**Fix.** It counts in the record dimension's own coordinate too.

**Tests.** `test_a_netcdf3_file_without_its_last_time_is_unfinished` in `test_told_apart.py`.

**Cost.** A finished file whose last time is missing needs `--allow-unwritten`.
