# A reply of over 96 MiB aborted the voters in turn

**Found** by the tester of the guards, in four ways: `jobs` with 60 large plans running, `ls` of arrays with 1,024 coordinates, an output's
name of 17 MiB, and an import's source of 50 MiB.

**Cause.** The transport asserted that a reply fits. Lists were bounded in count and not in bytes, and errors and descriptions quoted users'
text at any length.

**Fix.** The leader answers `internal` in place of a reply that cannot be sent. Lists of versions, jobs and URLs come in pages that are
bounded by size, and a list of jobs holds abridged records. Messages are clipped at 4,096 bytes, and so are an import's URLs limited.
Records that earlier releases stored are shortened in replies, and stored versions stay whole.

**Test.** `state/tests/bounds.rs`, `a_list_of_large_jobs_comes_whole_in_pages`, and `test_bounds.py`.

**What went wrong on the way.** The first abridged descriptions were still valid JSON when the cut fell inside one string, so they showed
other values than the job had. The gap is now a null character, which no JSON has.

**Cost.** A list of jobs leaves out the steps of a request of over 16 KiB, and says so.
