# After an overwrite, repair copied each older version whole

**Found by** the tester of the operator's tools. An array with 12 appends was overwritten, and a node was drained. The receiving node went from 4 to 57 MiB, for versions that had taken 7.

**Cause.** A copied brick shared tiles only with the newest brick of its line. That was the overwrite's, which had none in common with it.

**Fix.** It looks at the bricks just before and just after its own shard, and shares with the one that has most of its tiles. A shard's disk is chosen in the same way.

**Test.** `test_repair_shares_older_versions_files_beside_an_overwrite`.

**Cost.** A copy may read one more index. It was not timed.
