# Nobody checked the total of a crop's last brick

**Found by** the compute tester. `cumsum`, then `shift`, then `isel` committed 223,232 wrong cells, although the job outvoted the node that rounded upwards.

**Cause.** A scan's total had no witness if its brick was in the output, since the balance compares it with the total that the replicas find. But the balance sees only the
carries of the output's own passes. This total went into a brick beyond the output, and from there into a halo, whose witness used the same total.
With local carries the same held for every total under a stencil.

**Fix.** A total is left to the balance only if its scan feeds no other scan, stencil or reduction, and some brick of the output depends on it (`FormulaPlan::is_left_to_balance`).
So no halo rests on an unchecked total any more, and a node that loses a vote on one is named at once.

**Not chosen.** Witnessing every total would be simpler still, but an output's pass could then not offer its total, and the first rerun of a scan would read the whole archive twice.

**Test.** `the_total_of_a_crops_last_brick_is_checked` in the simulator.

**Cost.** A scan below another exchange, such as a fill under a smoothing, makes each total on two nodes. A plain scan costs what it did.
