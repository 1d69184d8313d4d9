# Two kinds of ordinary Zarr store were refused

**Found by** the tester of files.

**Cause.** Any `_NCProperties` was taken for the NetCDF library's signature, though xarray copies it from NetCDF files. An empty object that marks a folder was taken for a file.

**Fix.** The signature must name `nczarr`. An empty object with keys below it is a folder.

**Tests.** `test_a_store_is_not_the_netcdf_librarys_for_an_inherited_attribute` in `test_told_apart.py`, and `test_empty_objects_that_mark_folders_hide_no_store`.

**Cost.** Opening an empty object takes one more request.
