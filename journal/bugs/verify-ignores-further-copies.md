# `verify` ignored damage in a tripled place's further copies

**Found by** reading the manual and the journal, which both admitted it.

**Cause.** It had all three copies read, but counted only the first, since the catalog did not tell them from former members.

**Fix.** The catalog says which shards are tripled. Such a place counts as sound only if all three of its members have it so.

**Tests.** `verify_counts_damage_in_any_copy_of_a_tripled_place`, in the simulator.

**Cost.** A new field in the catalog's answer.
