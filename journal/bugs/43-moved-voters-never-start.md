# Moved voters never elected a leader, and an interrupted recovery was a dead end

**Found by** the tester of the operator's tools.

**How it showed.** Three voters at new addresses waited for their own old ones. A `recover` that was interrupted at its end had revoked every token, and then only refused.

**Cause.** Voters were called at the addresses in the log, which only a leader can change. The refusal did not know of the earlier run.

**Fix.** A voter is called at the address that it last spoke from. A refusal on a recovered catalog says how to get a token.

**Test.** `voters_that_all_come_back_at_new_addresses_elect_a_leader` and `a_recovery_that_has_finished_says_how_to_get_a_token`, in the catalog's `tests/recovery/histories.rs`.

**Cost.** None.

## Later finds

The same tester found that voters never met if no seed was a voter, and that a restore of 20 nodes at new addresses left out a third of them. A greeting passed on
only the old voters' addresses, or ten others. A node with no leader now passes on the voters that have greeted it, and one that waits for a restore passes on
every address. The test of this also showed a new leader calling itself at its old address, which held up the first job for 16 s.
See `moved_voters_find_each_other_through_seeds_that_are_not_voters`.

## Still open

A cluster whose founder loses its disk before any other node is a voter never forms. It holds no data yet. One fix was tried and given up,
since it broke founding when one of the first voters was unfit or slow to sync. A learner cannot safely take over by itself, since it cannot tell this from
being cut off from a cluster that has formed. `a_cluster_forms_although_its_founder_loses_its_disk_at_once` is expected to fail.
