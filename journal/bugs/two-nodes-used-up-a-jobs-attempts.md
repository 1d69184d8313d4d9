# Two failing nodes used up a job's attempts

**Found by** a script in the simulator, before the [budget](../attempts.md) was released. Two of five nodes crashed in turn, while a job was waiting for its first bricks. The job failed
after its sixth coordinator, although three nodes had been sound throughout.

**Cause.** The leader gave an orphaned job to the node with the fewest jobs, and among those to the lowest id. A node that has just restarted has none, so the job went back and forth between the same two.

**Fix.** A job that has had a setback since its last progress goes to the live node with the next id. Two faulty nodes can then lose it three times at most, which costs 9 of its 16.
A random choice would give no such bound. Choosing the node that has run longest would not avoid one that keeps stalling, and never restarts.

**Test.** `patience::a_job_that_finishes_no_brick_outlasts_any_two_nodes_that_keep_crashing`, for all ten pairs.
