# A cycle of links in a NetCDF-4 file killed the cluster

**Found by** the connectors' tester. One import of a file with a link back to its root aborted four of five nodes.

**Cause.** `netcdf-reader` lists groups by recursion, with no guard. A stack overflow does not unwind, and the header then went to the next node.

**Fix.** `read/netcdf4.rs` lists the file itself, with a loop. It passes over a link to a group above, and refuses over 64 levels or 200,000 paths. The HDF5
library bounds its own recursions.

**Tests.** `test_netcdf4.py`, for soft and hard cycles, and for links that double at each level.

**Cost.** We now keep the code that finds NetCDF's dimensions in HDF5.
