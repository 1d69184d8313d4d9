# A read through a node that miscalculates blamed the replicas

**Found by** the known issues.

**Cause.** Such a node takes sound packed tiles for damaged, and said that no replica could give them.

**Fix.** Once it has been named, it says that it has miscalculated, and that another node should be asked.

**Tests.** `a_node_that_cannot_decode_packed_cells_is_named`, which was not run without the fix.

**Cost.** One read of the catalog in a read that has failed.
