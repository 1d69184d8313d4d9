# A cancelled job's work was missed once its source had moved

**Found by** the tester of the engine. After growth from five nodes to twenty, a resubmit reused 170 bricks of 239.

**Cause.** Only a coordinator that failed its job recorded where the work was.

**Fix.** When any job ends without a commit, the catalog records its source's replicas for each shard that the coordinator has not placed. A job that only followed an earlier precedent records nothing,
or one that was cancelled at once would hide the real work. What a cancelled job made only on substitutes is still not recorded.

**Test.** `precedents::a_cancelled_jobs_work_is_found_although_all_of_its_source_has_moved`, in the simulator.

**Cost.** Such jobs take room among the catalog's precedents, whose total is bounded. It applies from the catalog's rules 4.
