# A job failed in the queue without having run

**Found by** the tester of stress and limits, who killed a waiting job's coordinator six times.

**Cause.** Each lost coordinator cost an attempt, in case the job had killed it, and only progress gives attempts back.

**Fix.** A coordinator tells the catalog once a job has waited for some seconds, and again before it starts. The leader hands a waiting job on for free.

**Tests.** `a_waiting_job_spends_no_attempt_on_a_lost_coordinator`, in the simulator.

**Cost.** Not timed. A job that waits long takes two more writes to the catalog. A job's record gains `is_waiting`, and the log gains `NoteWaiting`.
A coordinator that is lost in a job's first seconds of waiting still costs one attempt.
