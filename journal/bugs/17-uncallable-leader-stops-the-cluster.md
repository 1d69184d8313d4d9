# A leader that could not be called stopped the cluster, and retired every other node

**Found by** the history tester, with a firewall on the leader's port.

**Cause.** Raft's appends are the leader's own calls, so nobody campaigned. The leader heard no heartbeat, and blamed their senders.

**Fix.** A leader that cannot serve passes the lead on, and a voter that cannot be called does not campaign. Silence brings a node nearer to
retirement only while the leader is sound and hears most voters. Any call from a voter proves that the leader can be called, so load alone
does not depose it.

**Tests.** `half_dead::a_leader_that_cannot_be_called_retires_nobody`, and the leader's turn in `a_node_that_cannot_be_called_is_replaced`.

**Cost.** The cluster stands still for up to about 8 s.
