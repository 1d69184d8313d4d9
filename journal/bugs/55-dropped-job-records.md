# A large job record was dropped however young it was

**Found** by the tester of the guards. Cancelled jobs computed on for ever, and `result()` raised `Gone` for jobs that had just committed.

**Cause.** Records above 16 KiB shared 64 MiB, and the oldest was dropped whole, with its kept work. Its coordinator took `Gone` for a
passing error.

**Fix.** Such a record is now abridged, and keeps its outcome, its request id and its work. A coordinator lets go of a job that is `Gone`.

**Test.** `a_large_record_is_abridged_and_keeps_its_outcome_and_its_work`, and
`test_jobs_with_large_plans_are_listed_and_keep_their_outcomes`.

**Cost.** An abridged job cannot be resubmitted by its id. Its plan can be sent again.
