# A job that needed lost data ran on for minutes if the nodes were silent

**Found by** the tester of the engine. With three replicas paused, a cumsum of 64 MiB was still running after 100 s.

**Cause.** Every brick waited out its own calls to the same silent nodes. A term that failed was also asked of each other evaluator, so every level of the tree multiplied the tries below it.

**Fix.** A call fails at once if the leader misses its peer, and pings have gone unanswered for a call's whole timeout, right up to now. An older silence is not enough, since the peer may have returned unseen.
A node also remembers for half a second that it could not give out a term (`worker/exchange/failures.rs`).

**Wrong at first.** Quick failures alone turned the waiting into work. The simulator had not finished the job after five minutes of real time.

**Still open.** Failing is still much work. A debug build on a very busy machine took 54 s to fail that cumsum, and the simulator takes under 20 s.

**Test.** `endings::a_job_that_needs_the_cells_of_three_silent_nodes_soon_fails`, in the simulator.

**Cost.** A node that wakes may be refused calls until it answers a ping.
