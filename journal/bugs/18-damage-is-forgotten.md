# Known damage was forgotten if an older version went at that moment

**Found by** the storage tester, who pruned versions while a shared file was found rotten.

**Cause.** A node reported one damaged shard of each set, and cleared its alarms. The catalog ignores a shard whose version has gone, and
the scrub skipped marked files.

**Fix.** Every pass reports each settled set that has a suspect shard, until the catalog shows the set as filling. Each survey of the disk
also raises the alarm for every brick that uses a marked file.

**Tests.** `half_dead::repairs::damage_is_repaired_although_the_version_that_was_reported_has_just_gone`.

**Cost.** None.
