# A node that could not call out held up a halo exchange

**Found by** the tester of the engine. A job of 9 s was still running after 120 s, although `status` had shown the node as not alive from the start.

**Cause.** The node answered its coordinator and its pings, so its tasks were counted on, and its opinions were awaited.

**Fix.** A node that the leader does not hear is treated as a slow one that is to be replaced, by the tally and by every canvass. Its votes still count if they come.

**Wrong at first.** Acting on the leader's word at once dissolved stripes for a brief pause. A worker gets the same time to recover as one that is silent to its coordinator, and meanwhile no stage ends on its receipts.

**Test.** `a_worker_that_the_leader_misses_is_replaced_although_it_answers`, in the tally's tests.

**Cost.** A node whose heartbeats are late causes work for spares. On a busy machine, the job took 20 s with the fault and 16 s without.
