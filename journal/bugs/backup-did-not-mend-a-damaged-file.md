# A backup failed at a damaged file, and did not write it again

**Found by** reading the code. Every backup failed until an operator deleted the file.

**Cause.** Nodes could only add files to a place.

**Fix.** Once three nodes have found a brick or a record damaged, a writer reads its files, and replaces each damaged one in one step, under the name that it has. Another node then reads them again. That mends the earlier backups too.

**Test.** `a_backup_writes_a_damaged_file_that_it_shares_again`, in the simulator, and `test_a_later_backup_mends_what_is_missing_or_damaged`.

**Cost.** One field in a message. Storage that forbids replacing still fails the backup. Not timed.
