# Moved voters never elected a leader, and an interrupted recovery was a dead end

**Found by** the tester of the operator's tools.

**How it showed.** Three voters at new addresses waited for their own old ones. A `recover` that was interrupted at its end had revoked every token, and then only refused.

**Cause.** Voters were called at the addresses in the log, which only a leader can change. The refusal did not know of the earlier run.

**Fix.** A voter is called at the address that it last spoke from. A refusal on a recovered catalog says how to get a token.

**Test.** `voters_that_all_come_back_at_new_addresses_elect_a_leader` and `a_recovery_that_has_finished_says_how_to_get_a_token`, in the catalog's `tests/recovery/histories.rs`.

**Cost.** None.
