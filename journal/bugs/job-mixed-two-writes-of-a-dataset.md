# A job on the latest variables could mix two writes of a dataset

**Found by** the tester of the core. Beside overwrites of `sea`, a job committed `sea.temp@17 - sea.salt@16`.

**Cause.** Each source was opened by a read of its own, and a write could commit between them.

**Fix.** If several sources have no number, one read of the catalog finds all their numbers.

**Tests.** `test_a_jobs_latest_sources_are_of_one_moment`. It is a race, so it cannot be certain to fail without the fix.

**Cost.** Such a job takes one more round trip to the leader, which was not timed. The catalog has a new read.
