# A backup forgot that a user had asked for a ttl

**Found by** the fourth tester of upkeep. A job's output with `--ttl 30d` never expired, once it had been restored from a backup and appended to.

**Cause.** An append ends a deadline that the policy gave, and keeps one that was asked for. A backup held the deadline, but not which kind it was.

**Fix.** A version's `tenure` has `is_ttl_asked`. Backups of format 1 lack it, and there the deadline still ends, which loses nothing.

**Tests.** `test_a_ttl_that_was_asked_for_outlasts_a_restore_and_an_append`. The tester's script passes.

**Cost.** One more field in backups of format 2.
