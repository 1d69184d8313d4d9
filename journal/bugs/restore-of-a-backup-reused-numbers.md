# After `restore-backup`, version numbers were given out again

**Found by** the tester of known issues, in the manual, and by the tester of the operator's tools.

**How it showed.** The next version after a restore took a number that the old cluster had given to other cells since the backup. And if the new cluster had used `sst@1` and `sst@2`,
a backup's five versions became 3 to 7, so that `sst@4` silently had the cells of the old `sst@2`.

**Cause.** Numbers went on from the highest that the new cluster knew.

**Fix.** As after `recover --restored`, they go on from the date in milliseconds. That floor holds for every name after a whole restore, since the old cluster may have made names that the backup lacks.
It is kept apart from the numbers that this cluster has used, so a later restore still keeps its versions' numbers. The command lists the names that it had to renumber.

**A regression.** The tester of the fix found that a recovery after a restore ignored the new floor, and gave out a number twice. It counts the floor, which `a_recovery_skips_the_numbers_that_follow_a_restores_floor` tests.

**Tests.** `no_number_that_the_old_cluster_may_have_given_out_is_given_again` in the simulator, and `a_restore_replaces_nothing_and_uses_no_number_twice` in the catalog.

**Cost.** New version numbers have thirteen digits after a restore, even on the cluster that made the backup.
