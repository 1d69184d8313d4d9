# An import was not of one finished state of its files

**Found by** the connectors' tester. A NetCDF-4 file that was still being written gave NaN. A replaced store gave new cells under the old date. Another file of
the same size and times had its cells reused. The clients' tester added a file that is written through a mapping.

**Cause.** HDF5's flag for an open file was ignored. A store's metadata and coordinates were read before anything was pinned. A stamp had no inode, and a store
to a dirty page moves no time.

**Fix.** The flag refuses the file. After the cells' files are pinned, the metadata and the coordinates are looked at again. Stamps have the inode, except on
FUSE, where each mount may number files in its own way. A file is synced as it is pinned.

**Wrong guesses.** A lease would show any local writer, but NFS refuses leases for other reasons, and Python's temporary files stay open for writing.

**Tests.** `test_netcdf4.py`, `test_stores.py` and `test_odd_inputs.py`.

**Cost.** A dead writer's file must be copied first. No import from before the upgrade is reused. NetCDF-3 and Zarr have no such flag, so an unfinished one
still imports.

**What has no fix.** A NetCDF-3 file that is half written and synced is, byte for byte, the file that its writer would leave by closing it then. The same holds
for a Zarr store between two chunks. The writer may be on another machine, so its descriptors are no help. We concluded that both must import, and
later chose to [refuse both](../unfinished-files.md).
