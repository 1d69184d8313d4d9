# A node that was set aside counted as a copy

**Found by** reading the code. With five nodes it cannot be drained, so `status` said for good that two more could be lost.

**Cause.** The count left out only the silent nodes, although the fault model counts a miscalculating node as one of the two.

**Fix.** `losses_tolerable`, `can-stop` and the racks' figure leave it out too. The repair backlog does not, so `status --wait` still ends.

**Test.** `half_dead::a_node_that_is_set_aside_counts_as_no_copy_until_it_is_cleared`.

**Cost.** The cluster is not `healthy` until that node is drained or cleared.
