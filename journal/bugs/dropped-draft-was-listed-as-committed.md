# The job of a dataset's abandoned write was listed as committed

**Found by** the tester of the core.

**How it showed.** After a `store` had failed, `halocline job` said that `sea.u` was committed as version 5. It was at version 1.

**Cause.** A draft's job does commit, to a hidden name, and the clients showed that number beside the name that it was to have.

**Fix.** Such a job has `draft` in its record until it is published. The command line and the dashboard show that as its state, and Python has `is_draft`. Its `state` stays `committed`, since a job never changes once it has ended, and the writer waits for that.

**Tests.** `test_the_job_of_a_draft_that_was_dropped_says_so`.

**Cost.** A job's JSON has one more field.
