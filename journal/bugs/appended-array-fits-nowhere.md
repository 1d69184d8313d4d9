# An array with many retained appends fitted on no disk, so it was never drained

**Found by** the operator tester.

**Cause.** A set's size counts a shared brick once for each version. The planner made up for that with one factor for the whole cluster.

**Fix.** If a set does not fit by that size, the planner works out what its versions do not share, from their charges. A repair that fits
nowhere goes to the node with the most room.

**Tests.** `an_array_of_many_appends_needs_room_for_what_it_does_not_share`.

**Cost.** The planner reads a set's shards when room is short.
