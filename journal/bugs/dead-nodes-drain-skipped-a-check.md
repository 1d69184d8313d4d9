# The drain of a dead node skipped the check that five stay

**Found by** the tester of the catalog. The node returned, gave up its data, and could never be drained.

**Cause.** Only active nodes were checked.

**Fix.** Every drain is checked. Only the removal of a dead node is exempt.

**Test.** `a_dead_node_is_not_drained_unless_five_would_stay`, in the catalog.

**Cost.** None is known. Not timed.
