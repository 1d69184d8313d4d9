# A trial restore sent its readers to the live cluster

**Found by** the tester of the catalog. Five folders of seven were restored on spare machines, and a read failed with "the token is unknown or revoked".

**Cause.** The list of a box's parts named the retired nodes as keepers until repair had ended. Their addresses were the live cluster's, and the client took its refusal as final.

**Fix.** That list names only nodes that the catalog's leader hears. A part with none is read through the client's own node.

**Tests.** `no_reader_is_sent_to_a_node_that_has_gone`.

**Cost.** None known; not timed.
