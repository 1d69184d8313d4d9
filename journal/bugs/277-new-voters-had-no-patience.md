# Voters that had just started gave their leader only 0.2 s

**Found by** [the bad hour](../bad-hour.md), in which a leader was replaced three seconds after all nodes had restarted.

**Cause.** A voter's wait for its leader [grows with the delays that it has seen](../lost-leader.md), and a new one has seen none. In the simulator, a silence of 0.6 s then deposed the leader. That this was the bad hour's cause is likely, but was not confirmed.

**Fix.** For its first five seconds a voter assumes a delay of 0.4 s, and so waits a second for an answer.

**Test.** `voters_that_have_just_started_bear_with_a_leader_that_stands_still`, in the catalog. The bad hour was not run again.

**Cost.** A leader that falls silent in those seconds is replaced by Raft's own timeouts, in about 1.3 s. One whose process has died still refuses the call at once.
