# An empty or cloned node displaced the live node whose address it advertised

**Found by** reading the code.

**Cause.** Only a node that knew itself to be a copy, or had been displaced, checked its address.

**Fix.** Greetings carry a process's latest attempt to register. Before the leader logs a registration at the address of a node that is not silent, it greets that address, and refuses if another attempt answers. That replaces the node's own check. A twin of the leader is still not refused: it takes the leader's address for its own, so it never registers.

**Test.** `a_twin_that_keeps_the_advertised_address_is_refused`, in the catalog.

**Cost.** One greeting for a node that restarts before it has been missed. Not timed.
