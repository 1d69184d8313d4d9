# The bricks of a spoiled attempt stayed on the disk

**Found by** the tester of the core.

**Cause.** Attempts share a folder, and garbage was found only by whole shards.

**Fix.** The store notes shards with two bricks in one place. Once such a shard is committed, the rivals of its sound bricks are removed.

**Tests.** `the_bricks_of_a_spoiled_attempt_go_once_the_job_has_committed`.

**Cost.** One more look-up for each stored brick; not timed.
