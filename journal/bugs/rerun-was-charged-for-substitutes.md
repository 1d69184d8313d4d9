# A rerun beside a dead node was charged for its substitutes

**Found by** a tester of the fixes to the core. With one node of five dead, a nightly rerun at 95% of its quota failed as `full`.

**Cause.** The check of a running job divided all nodes' writing by a guess at the copies. A substitute writes whole shards that the replicas only link.
The same guess let a job with substitutes pass its quota by two thirds.

**Fix.** Reports say what a node has written of each shard. A shard counts once, as on the replica that is furthest with it, or on a substitute if no replica has begun.

**Set aside.** Counting only on replicas and dividing by the copies would count too little with parity, or with nodes down.

**Tests.** The two in the engine's `coordinator/quota.rs`.

**Cost.** Not timed. Reports have a few more bytes for each shard. `brick_bytes_written` counts one copy.

**Wrong at first.** A stripe's member was counted as a whole copy, which is twice its charge. `test_a_running_job_with_parity_is_counted_as_it_is_charged` shows that.
