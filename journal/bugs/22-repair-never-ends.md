# Three ways in which repair never ended

**Found by** the storage tester. The only node with room had come back; a node crashed at every start; or one set was lost.

**Cause.** The planner chose a former replica, to which nothing can be moved. Each start registered before the store was open, and so ended
the node's silence. And all sets shared one deadline, which the lost one spent on timeouts.

**Fix.** Moves no longer choose a former replica, and a new step lets one change places with a member that cannot fill. The store opens
before the node announces itself, and silences add up unless the node runs steadily between them. A set that fails takes no time from the
others, and waits up to 30 s for its next try.

**Tests.** In `half_dead::repairs`: `a_node_that_returns_takes_back_the_places_that_others_have_no_room_for`,
`a_node_that_dies_soon_after_every_start_is_retired`, `a_lost_set_takes_no_time_from_the_repair_of_others` and
`a_brick_that_nobody_can_supply_is_tried_less_and_less_often`.

**Cost.** A new kind of step in the log.
