# A trial restore sent its readers to the live cluster

**Found by** the tester of the catalog. Five folders of seven were restored on spare machines, and a read failed with "the token is unknown or revoked".

**Cause.** The list of a box's parts named the retired nodes as keepers until repair had ended. Their addresses were the live cluster's, and the client took its refusal as final.

**Fix.** That list names only nodes that the catalog's leader hears. A part with none is read through the client's own node.

**Still open.** The tester's script still fails. Probably the new leader has not yet missed the absent nodes when the read begins. The client must also go back to its own node when a keeper refuses its token.

**Tests.** `no_reader_is_sent_to_a_node_that_has_gone`, and that script in `open_bugs`, which is expected to fail.

**Cost.** None known; not timed.
