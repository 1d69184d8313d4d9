# A job in place dropped an archive's key, so steps were appended twice

**Found by** the new tester of clients.

**Cause.** Every job's output hid the records of its source.

**Fix.** An output that replaces its source keeps each given key whose coordinates it still has.

**Tests.** `test_a_job_in_place_keeps_the_arrays_key`.

**Cost.** None is known.
