# The work of a job that lacked room went when the next job ended

**Found.** It was a known issue, left by [an earlier fix](work-over-the-quota-was-dropped-at-once.md).

**Cause.** Only the job that had just ended was spared. A user who looked at anything while making room lost the work.

**Fix.** Each user's latest job that failed as `full` is spared until its work expires. Earlier releases' entries replay as before.

**Cost.** Until then a user can hold that job's work and a full quota besides.

**Test.** `a_job_that_lacked_room_keeps_its_work_and_is_not_tried_again_without_room`.
