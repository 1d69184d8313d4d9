# A request id with another body was answered with the first job

**Found.** By the tester of leads. An append was answered `committed` and never made.

**Cause.** A request was known by its user and id alone.

**Fix.** A job records a hash of its request, and the API answers `conflict` if the job that comes back has another. The catalog's rules are
unchanged.

**Rejected.** Putting the body in the key would have let one id start two jobs.

**Test.** `test_once.py`.

**Cost.** A new field in a job's record.
