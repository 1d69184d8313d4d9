# A resubmit replaced an archive that was committed after its first try

**Found by** the tester of the core.

**How it showed.** An append began before a job, and committed after that job was cancelled. The job's resubmit replaced it, with no conflict.

**Cause.** The guard compared the jobs' ids, which are in the order of submission and not of commits.

**Fix.** A name records which job was the newest when its version became current, and the guard compares that too.

**Wrong at first.** An old archive that `restore` had brought back counted as a later one. A restored version is judged by its job's id alone.

**Test.** `a_resubmit_spares_an_archive_that_was_committed_after_its_first_try`, in the catalog.

**Cost.** One new stored field, which versions from earlier releases lack. Not timed.
