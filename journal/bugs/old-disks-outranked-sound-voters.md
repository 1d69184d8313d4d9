# Two old disks from after a recovery erased every later commit

**Found by** the tester of the catalog.

**How it showed.** A recovery left three nodes, and their disks were imaged. The cluster grew to five voters and committed two arrays. Two nodes were put back to their images, and started first.
They served the old catalog, and the sound voters then followed them and gave up their logs.

**Cause.** A recovered log could restart on a majority of however few voters it named, and a restart leaps the term.

**Fix.** Such a log restarts only once three members answer, so that one has not been rolled back, and can say that it has seen more. If an operator recovers the old disks all the same,
the result is [provisional](../provisional-recoveries.md), and gives way to the catalog in use.

**Not enough.** Waiting for all the voters that the log names fails if they are one or two. Refusing a leader that lacks a committed position cannot be judged from Raft's messages once the old log has grown past it.

**Tests.** `old_disks_from_after_a_recovery_serve_nothing_and_catch_up` and `a_recovery_from_such_disks_yields_to_the_catalog_that_has_taken_jobs`, in the catalog.

**Cost.** If a recovered cluster has only one or two nodes, and all stop at once, `recover` must be run again, which revokes the tokens again. The identity has three new fields. Not timed.
