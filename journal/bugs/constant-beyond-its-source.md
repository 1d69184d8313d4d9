# A constant beyond its source failed its job

**Found** by the history check, which draws its plans at random. With every node up, a job failed with "too few nodes are answering to keep 3 copies".

**Cause.** A result with empty periods is longer than its source. Its further shards borrow the replicas of a shard that the job has located. If the
plan folds to a constant, as `notnull` of bools does, and only cells beyond the source are selected, the job located no shard, and so had none to borrow from.

**Fix.** `shards_read` adds one of the source's shards when the work lies wholly beyond it.

**Test.** `test_a_constant_may_lie_beyond_all_of_its_source`. First tries at it used a short, wide array, whose bricks reach every shard, and passed without the fix.

**Cost.** None for other jobs.
