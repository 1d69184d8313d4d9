# On slow links, a plan with 1 MB of weights deposed leaders or never ended

**Found by** the scale tester.

**How it showed.** At 20 Mbit/s a submit failed after 5 to 7 elections. On 32 nodes at 30 Mbit/s the job ran for ever, and sent 5 GB in 200 s.

**Cause.** A call to the leader, an append and an assignment were each dropped after a fixed time, and sent again from the first byte. Copies that shared a link
were all late together. Raft's heartbeats also shared a connection with the append, and waited behind what the kernel had queued of it.

**Fix.** The transport says when it last heard a peer (`Network::last_heard`). It never loses a call on a connection that lives, so all three now wait
while the peer is heard, up to a limit that grows with the message. New tasks no longer replace a long setup that is on its way.
A request of more than one frame takes a connection of its own.

**Test.** `a_long_write_and_a_long_reply_cross_each_slow_link_once`, in the catalog's `tests/crowds.rs`, and `a_long_plan_reaches_its_workers_over_slow_links`,
in the simulator's `crowds.rs`. With the tester's scripts, the submit takes 10 s with no election, and the job 14 to 18 s with one coordinator.

**Cost.** A third connection between two nodes, while they exchange long requests. A worker that stalls while it is sent a long plan is given up after 3 s,
and not 1. Each poll of a job still returns its whole plan, which takes time on a slow link.
