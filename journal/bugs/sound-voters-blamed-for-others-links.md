# Sound voters took the blame for others' links, and no leader was elected

**Found by** a tester of the fixes, and never released. Two voters could call only the leader, which was then stopped.

**Cause.** A node counted as uncallable if most of the voters that answered could not call it. With the leader gone that was two of three,
so both sound voters stopped campaigning.

**Fix.** Two failures are no longer enough while any voter succeeds.

**Tests.** `half_dead::two_voters_that_cannot_call_out_keep_no_other_from_leading`.

**Cost.** With two voters down, a node that only one of the rest can call still counts.
