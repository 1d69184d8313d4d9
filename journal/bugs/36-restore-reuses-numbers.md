# A restore resumed jobs, accepted old tokens and reused numbers

**Found by** the tester of the operator's tools.

**How it showed.** A job that had been cancelled since the backup committed under a used number. A second restore of one backup gave out the first's numbers.

**Cause.** The restored nodes served as soon as they started, and the numbers to skip were derived from the backup alone.

**Fix.** They serve nothing until `recover --restored`, which fails running jobs and goes on from the date in milliseconds.

**Test.** `a_restore_resumes_no_job_accepts_no_token_and_reuses_no_number_however_often_it_is_done`, in the catalog's `tests/recovery/histories.rs`.

**Cost.** After a restore, job ids and version numbers have thirteen digits.
