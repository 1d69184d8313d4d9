# A recovery whose source was lost could not be run again

**Found by** reading the code. It was a known issue, with a test that was expected to fail.

**Cause.** The other survivors set their logs aside as soon as the source led, and only then began to fetch the new catalog. One whose disk was full could never begin a new log.

**Fix.** A survivor keeps a log that the source's covers, and Raft brings it up to date in place. Until then the log counts for nothing in an election, but a second recovery can use it.
Only a log that may hold more than the recovery had is set aside.

**Test.** `a_recovery_whose_source_is_lost_at_any_moment_can_be_run_again`, in the catalog.

**Cost.** None is known. Not timed.
