# A trial restore sent its readers to the live cluster

**Found by** the tester of the catalog. Five folders of seven were restored on spare machines, and a read failed with "the token is unknown or revoked".

**Cause.** The list of a box's parts named the retired nodes as keepers until repair had ended. Their addresses were the live cluster's, and the client took its refusal as final.

**Fix.** That list names only nodes that the catalog's leader hears. A part with none is read through the client's own node.

That was not enough, since a new leader counts a node as heard until it has had time to miss it. So if a node that was only suggested for one call refuses the token, the client passes over it,
as it does a node with another cluster's keys. At first it passed over every node that its user had not named. The tester of the fix found that a revoked token then took 30 s to be refused, if that node was down.

**Tests.** `no_reader_is_sent_to_a_node_that_has_gone`, `a_client_that_is_sent_to_another_cluster_goes_back_to_its_own` and `a_revoked_token_is_refused_at_once_although_its_clients_node_is_down`. The tester's script passes.

**Cost.** A token that is revoked during a transfer is tried on a part's keepers before it is refused. That was not timed.
