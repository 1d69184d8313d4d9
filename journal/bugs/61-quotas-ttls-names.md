# Kept stages escaped quotas, and outputs escaped the policy

**Found** by a reviewer and by the tester of the guards. Kept stages took several times a quota, a plan with an unused source got `ttl:
never`, and a reserved name was accepted, hidden and set to expire.

**Cause.** Kept work was charged to nobody. Any source with the output's name made a job count as in place. The check of names let through
those of unnamed results, whoever gave them.

**Fix.** When a job ends, its user's oldest kept work is dropped until the rest fits in the quota. A job is in place only if a formula reads
that source, and is refused if it would spread a small array's exemption over a larger one. The routes refuse reserved names. The new rules
do not apply to old entries of the log.

**Test.** `kept_work_gives_way_to_the_quota_the_oldest_first`, `a_source_that_is_unused_or_small_does_not_free_an_output_from_the_policy`,
and `test_bounds.py`.

**Cost.** A user who is near their quota reuses less work.
