# A job could hang for 16 hours

**Found by** the reviewer of the known issues.

**Cause.** An hour without a finished brick cost one point of sixteen, whether or not any node was working.

**Fix.** An hour in which no node has moved any cells fails the job. Retries do not count as work. A slow import that goes on reading still pays one point.

**Tests.** `a_job_fails_after_an_hour_in_which_no_node_has_worked`.

**Cost.** None known.
