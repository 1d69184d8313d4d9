# A restore reported success, and left other cells under the name

**Found by** the tester of backups.

**How it showed.** A restored array was overwritten, and its good version expired. A second restore said "Restored 1 version", and did nothing. It did the same after `rm` or `prune`.

**Cause.** The catalog remembered how far a name had come, and the restore took all of that to be still there.

**Fix.** The catalog also says what can still be read. A name is passed over only if the backup's last version of it can, and is otherwise restored again or refused.
The final counts are of readable versions, and the message lists names that have changed since. Refusing every changed name was rejected, since a nightly append
would then stop an interrupted restore from being finished.

**Test.** `a_restore_refuses_a_name_that_has_lost_what_an_earlier_one_brought_back`, in the simulator.

**Cost.** Two more reads of the catalog for each name. Not timed.
