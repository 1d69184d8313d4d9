# A failed `store` threw away its finished variables

**Found by** the tester of the fix for datasets.

**How it showed.** The second try reused nothing.

**Cause.** Ending a batch purged its drafts.

**Fix.** A dropped draft stays as its job's kept work, with its placement, as if the job had been cancelled.

**Tests.** `the_drafts_of_an_abandoned_batch_are_kept_as_work_and_not_charged`.

**Cost.** That work takes room until it expires or gives way. Not timed.
