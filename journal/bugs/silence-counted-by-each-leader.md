# A dead node was never repaired while the leader kept changing

**Found by** the tester of the catalog, who restarted the leader a little more often than `--dead-after`.

**Cause.** Each leader counted silence from zero.

**Fix.** The list of silent nodes, which every heartbeat's reply carries, says how long each has been silent, and a new leader goes on from that. What it was told may be out of date, so it first gives the node time to be heard.

**Not chosen.** The log could record when a node fell silent. That would cost a write for each silence, and would outlast a power cut of the whole cluster, after which every node deserves the full time.

**Tests.** `a_dead_node_is_retired_although_the_leader_keeps_changing`, in the simulator.

**Cost.** A change to the protocol.
