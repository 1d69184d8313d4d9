# A stripe's lost place went to a full or drained node, and its copies were never taken back

**Found by** the tester of parity. Repair never ended if the spare nodes were full. A drained node was given places again, and could not be removed. A passing outage doubled an output's space for good.

**Cause.** A place got copies only if every active node had another place, whatever that node's state. Nothing ever made it single again.

**Fix.** The leader [gives a place copies](../stripes-that-do-not-fit.md) whenever no fit node is free for it, and takes them back when one is. A move to a node that has since been reserved is called off.

**Tests.** `a_lost_or_damaged_place_gets_copies_if_the_free_nodes_are_full`, `a_lost_place_gets_copies_rather_than_a_drained_node`, `places_are_single_again_after_an_outage` and
`a_move_to_a_node_is_called_off_when_that_is_reserved`, in the catalog.

**Cost.** If the only free node is silent at that moment, a lost place is written three times, and moved once more later.
