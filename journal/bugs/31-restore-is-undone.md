# A node that was not put back undid a restore

**Found by** the tester of the operator's tools.

**How it showed.** A machine that was off during a restore, or was added after the backup, won the next election. The nodes then deleted the restored arrays.
A backup that was unpacked over the folders did the same, with a later log or snapshot that was left there.

**Cause.** A restore was an ordinary log entry, so nothing fenced the logs that it was meant to undo.

**Fix.** A node whose folder was put back waits. `recover --restored` begins a [new history](../histories.md) with those nodes alone.
A folder that has a later log or snapshot beside the backup's files is refused.

**Test.** `nodes_that_were_not_put_back_stay_out_of_a_restored_cluster`, in the catalog's `tests/recovery/histories.rs`, and `test_a_backup_that_is_unpacked_over_later_files_is_refused`.

**What failed.** At first a restore with one machine off took no jobs, because a new generation needed five voters. Four commit on as many disks as five do.

**Cost.** A cluster whose folders were all copied waits for `recover --restored`, or for a file named `moved`. With three nodes, a restored cluster takes no jobs.
