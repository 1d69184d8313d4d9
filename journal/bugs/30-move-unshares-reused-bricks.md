# A move unshared bricks that had been reused under another name

**Found by** the storage tester.

**Cause.** The receiver looked for a brick by its whole entry, part of which comes from the sources' names.

**Fix.** It also looks among the bricks with the same cache key for one with the same hash.

**Tests.** `half_dead::moves::a_move_keeps_bricks_shared_that_were_reused_under_other_names`.

**Cost.** None.
