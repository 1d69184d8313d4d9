# Parts of a dataset expired by themselves, and the rest could not be opened

**Found by** the testers of the core.

**How it showed.**

- An append began eight seconds before its dataset's deadline. The record and a drafted variable expired, and the append failed.
- A `store` in place kept the old variables' deadline, but gave the record and a new variable none.
- Under a longest ttl, a computed variable beside uploaded ones expired. From the code, so did one that a single job had replaced under a default ttl.

**Cause.** Each name had its own deadline, and its own reprieve for a running job.

**Fix.** `state/dataset_lives.rs` has the rules. No name of a dataset expires while a batch writes any of them. If a whole write keeps one variable's deadline, the record and the new variables take the old record's. A single job's output is spared the default ttl as a publication's is.

Under a longest ttl such a write is refused. Sparing it would let any user escape the policy, and expiring the archives with it would lose cells that cannot be made again. An append to a computed array is refused for the same reason.

**Tests.** `no_part_of_a_dataset_expires_during_an_append`, `a_store_in_place_keeps_the_ttl_of_the_whole_dataset` and `the_policy_never_expires_one_variable_beside_an_archive`.

**Cost.** A crashed writer's drafts put off its dataset's expiry by up to a day. A `store` is refused only after its jobs, whose work a second try reuses. Not timed.
