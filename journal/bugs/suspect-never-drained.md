# A suspect that was caught while a node was down was never drained

**Found by** the tester of the engine. The cluster stayed unhealthy, and could take only one loss.

**Cause.** The drain was tried once, when the node was named, and its refusal was dropped.

**Fix.** The leader drains a node that is set aside as soon as enough others are alive.

**Tests.** `a_suspect_is_drained_as_soon_as_it_can_be_spared`, in the simulator.

**Cost.** None.
