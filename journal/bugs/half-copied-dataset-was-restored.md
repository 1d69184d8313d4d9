# A dataset's export was restored mixed, in part, or without its keys

**Found by** the tester of files. A Zarr copy that had stopped between two variables imported with no note, and a dataset from NetCDF took a step that it already had.

**Cause.** Manifests tied an array only to its coordinates. A NetCDF file had room for one array's records.

**Fix.** Each variable's manifest lists the others, with a hash of all their manifests and the checksum of the group's metadata. A NetCDF export keeps records by variable.

**Tests.** `test_a_half_copied_export_is_refused` and `test_a_netcdf_export_keeps_each_key`.

**Cost.** One more field in each manifest. Exports of earlier releases lack it, and are checked as far as they were.
