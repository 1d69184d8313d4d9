# A job on a purged version was refused as `unavailable` for ever

**Found by** a developer, in a cluster test. The fix for appends on a pruned base had caused it.

**How it showed.** A resubmit whose source had been purged got 503 at every try, and never `gone`.

**Cause.** A source that goes while its job is planned is a passing error, since the next try opens the current version. But a node plans a request that numbers all its sources from its cache, so each try found the same purged one.

**Fix.** Such a request keeps the catalog's refusal.

**Tests.** `a_job_keeps_its_other_sources_although_they_are_purged_and_replaced`.

**Cost.** None.
