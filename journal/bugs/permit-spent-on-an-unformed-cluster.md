# A prompt new permit was spent on the cluster that never formed

**Found by** the tester of the core.

**How it showed.** The first seed lost its disk during the founding. The operator gave it a new permit two seconds later, and the cluster never formed.

**Cause.** The other nodes went on naming their lost leader for 30 s, and a greeting that names a leader is an invitation. The empty seed joined them, which spent its permit. A node that had left could be invited back in the same way.

**Fix.** Until a node has heard that its cluster has formed, it invites nobody, unless it is the leader. Empty nodes still learn the leader's address from it, and are invited there.

**Test.** `a_prompt_new_permit_is_not_spent_on_the_cluster_that_never_formed`, in the catalog.

**Cost.** One field in a greeting. Not timed.
