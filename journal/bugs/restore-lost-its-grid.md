# A restored array was on another grid, and a scalar could not be restored

**Found by** the connectors' tester and the clients' tester. A restored selection had the origin 0, so its sums could differ in their last bits. The export of
a result with no dimensions was refused.

**Cause.** Neither format has an origin, NetCDF has no chunks, and an import needed at least one dimension.

**Fix.** An export's records hold its grid, which the cluster gives back to an array of the same shape unless chunks were asked for. An exported scalar gets one
hidden axis, as a reduction's result has. In a series its scalar time is that axis, so no made-up dimension shows.

The new record made `restores.rs` fail, which showed that a NetCDF export that was cut within its checksums lost all its records. They are now read either way.
It also showed that an export which was zeroed from within the last offset of its header restored as zeros, if the cells then seemed to lie among the records.
The check for lost checksums now allows for a shortened offset.

**Tests.** `test_restored_grids.py`.

**Cost.** Earlier exports have no such record, and restore as they did.
