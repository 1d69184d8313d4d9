# One user could block all the others

**Found** by the tester of the guards, with stalled uploads, 10,000 open uploads, and a pattern of 24 MB. A reviewer saw three large
smoothings block small jobs and repair.

**Cause.** Each of those limits was one queue or one count for everybody.

**Fix.** A user queues for their own share of the memory for clients, and a body takes none until 64 KiB of it have come. A user may run
half of the jobs that the others leave. A pattern has at most 4,096 bytes. Large work may hold only three quarters of each budget for
carries, halos and bricks.

**Test.** `test_one_users_stalled_uploads_leave_room_for_anothers_reads`, `a_user_gets_half_of_the_running_jobs_that_the_others_leave` and
`small_work_does_not_queue_behind_large_work`.

**Cost.** One user can run 5,000 jobs at once, and not 10,000. Clients may take three eighths of `--memory`, and not a quarter. Large jobs
have a quarter less room for carries and halos.
