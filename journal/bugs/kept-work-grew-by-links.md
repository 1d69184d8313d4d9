# Kept work outgrew the quota by linking earlier work

**Found** by reading, and then reproduced. Eight jobs each took a longer stretch of one array through a stored stage. Under a quota of 1 MiB, the last kept 4 MB on each copy.

**Cause.** Kept work was measured by what its job wrote. Each job linked its predecessor's bricks for nothing, and went on holding them after the predecessor's work was dropped.

**Fix.** Workers report what they link. It counts towards the job's kept work, less what its output or the version that it was to replace holds.
The catalog is told while the job runs, since a cancelled job leaves no statistics.

**Set aside.** Refusing a running job for its links would stop sound reruns that share one stage, and links take no room while their source is there.

**Tests.** `test_kept_work_cannot_outgrow_the_quota_by_linking_earlier_work`, and `what_a_cancelled_job_has_linked_counts_against_the_work_that_it_keeps` in `catalog`.

**Cost.** Not timed. Jobs that share a stage each count it, so older work gives way sooner under a tight quota. A job under a quota may log two entries a second while it links.
`CountPart` and a reservation gain the field `linked`.
