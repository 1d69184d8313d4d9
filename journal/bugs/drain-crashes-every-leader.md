# One drain crashed every leader in turn

**Found by** the testers of parity and of recorded histories. Replacing a machine as the manual says, in a cluster with racks or shared hosts, stopped the catalog within seconds.

**Cause.** To choose which member leaves a crowded set, the planner looked up each member's load in a map that has only the staying nodes. A draining member made it panic.
Nothing had been written, so the next leader met the same state.

**Fix.** A node that is not staying counts as the fullest, and a crowded set with a draining member is left to the drain. Planning only reads the state, so it is also contained:
any other panic in it is logged, and costs that round.

**Tests.** `a_member_of_a_crowded_set_can_be_drained` and `any_cluster_settles_and_no_step_lowers_a_margin`, in the catalog, and `a_panic_in_planning_moves_costs_only_its_round`, in the simulator.

**Cost.** None. A panic that every round meets would still stop all repair, although the cluster would serve.
