# The catalog had no bound in bytes

**Found** by the tester of the guards. Twenty refused requests left 400 MiB on each voter.

**Cause.** Refusals, acts, labels and running jobs were bounded in number or not at all, and no quota paid for them.

**Fix.** Messages are clipped, and the old ones are clipped at the upgrade. The leader keeps a census (`state/census.rs`), and refuses
growth past a quarter of its machine's memory. A user gets half of what the others leave, and at most 256 MiB more than their quota. Labels
that nothing refers to go after ten minutes. The limits are checked before the log, so that no old entry replays differently. The few new
rules in `apply` depend on `Command::rules`.

**Test.** `state/tests/bounds.rs`, and `test_text_and_nesting_past_their_limits_are_refused_briefly`.

**Cost.** The leader looks at every version about once a second while requests come, and less often in a large catalog. Names and revoked
tokens are still never forgotten, but count towards the limit.
