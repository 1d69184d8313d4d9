# A prune beside a restore made it fail

**Found by** the tester of backups.

**How it showed.** "This version has expired or been purged", of a version that the backup had.

**Cause.** A version is placed with the one before it, and that one had just been pruned.

**Fix.** It is then placed afresh.

**Test.** `a_restore_goes_on_beside_a_prune`, in the simulator.

**Cost.** None.
