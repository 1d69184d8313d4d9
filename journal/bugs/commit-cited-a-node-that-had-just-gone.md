# A commit cited a node that had fallen silent just before

**Found by** the known issues, and timed by the tester of the engine: a node that was paused 0.6 s before a commit was cited.

**Cause.** A worker keeps its receipts through a silence of 0.8 to 4 s, and the catalog's leader misses it no sooner. If the last shard was finished in that time, nothing asked it again.

**Fix.** Once every shard of the last stage is finished, the coordinator calls each cited node that it has not heard in the last 0.1 s. One that does not answer loses its receipts, and a substitute copies its shards.

**What no fix can end.** A node can fail between its answer and the commit's write. No message can show that in time, so it counts as a loss just after the commit.

**Tests.** `a_commit_cites_no_node_that_fell_silent_just_before_the_last_shard_was_finished`.
The further round shifted `jobs_that_quiet_coordinators_start_unasked_starve_no_waiting_job`, whose third job then did not have to wait. That also happened on two seeds of twelve without the fix. It submits further jobs until one waits.

**Cost.** One more round of calls in a job of over 0.1 s; not timed.
