# A node that wrongly refused cells was never named

**Found by** the tester of the core. One node rounded upwards, so that on it alone a cell did not fit `uint8`.

**Cause.** A refusal was no vote, so it could not be outvoted.

**Fix.** If a stage of a formula ends well, each node that refused a cell by its own arithmetic is outvoted. A node that only passed on another's refusal says so in its report.

**Tests.** `a_node_that_wrongly_refuses_cells_is_named`, in the cluster's tests.

**Cost.** Reports have one more field.
