# A repair that kept failing on one node never went to another

**Found by** the storage and history testers, with a read-only disk and one that gave errors.

**Cause.** Only a lack of room was told to the leader, and only for repairs, not for moves.

**Fix.** Such a disk now makes its node silent. Besides that, a node reports any set that has a safe copy and has failed there for 6 s. The
leader then moves its places, calls off moves to it, and gives it nothing for 20 s. A set with no safe copy is not reported, or it would go
from node to node.

**Tests.** `half_dead::a_node_whose_disk_takes_no_writes_is_replaced`, `repairs::a_repair_that_keeps_failing_on_one_node_goes_to_another`,
and the history check's `read-only-disk`.

**Cost.** A node that has just been given room may wait 20 s for moves.
