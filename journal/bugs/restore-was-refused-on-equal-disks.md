# A backup of an appended archive could not be restored on equal disks

**Found by** the tester of backups.

**How it showed.** Version 2, which added 1.2 MiB, was refused as `full` because it "needs about 99.0 MiB". The name was left with no current version.

**Cause.** The catalog expected each version of a restore to take half of its whole plain size.

**Fix.** The check before a restore sums the stored sizes of the tiles that each version adds to the one before. Each job is admitted by that, and the whole restore by their sum,
before anything is written. Room that its own jobs have been promised, or have filled, counts as its own, or a takeover would be refused.

**Tests.** `a_version_needs_room_only_for_the_tiles_that_it_adds` in the catalog, and `each_job_of_a_restore_asks_only_for_the_room_that_its_version_adds` in the simulator.

**Cost.** A restore whose versions do not all fit is refused, even if pruning as it went would have made room. As for other jobs, the sum leaves out indexes and rims.
