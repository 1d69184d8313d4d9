# A job that failed on its quota lost the work that a resubmit was to reuse

**Found by** CI. `test_an_output_far_above_its_estimate_fails_and_is_reused_once_there_is_room` failed once under load, because the second try computed a chunk.

**Cause.** Kept work is dropped if it does not fit in the quota, and the work of a job that failed on its quota never does. So it was garbage at once,
and the test passed only by resubmitting before the nodes had collected it. A user, who needs minutes to make room, would always have lost it.
The test had a second race: a job that takes over half a second can be stopped by the running check, with bricks still to make.

**Fix.** A job that fails as `full` keeps its work until another job of its user ends. Links are not counted as writing, so each further try could add another quota's worth.
The same job is therefore expected to need at least what the kept tries wrote, and is refused at submit until that fits.

**Tests.** `a_job_that_lacked_room_keeps_its_work_and_is_not_tried_again_without_room` in `catalog`. The Python test waits for a collection before it resubmits.
With one brick it asserts that nothing is computed, and with eight that all up to the quota is reused.

**Cost.** Not timed. Each user may hold one failed job's work beyond their quota. Earlier releases' entries replay as before.
