# Drains in two racks put all three copies in one

**Found** by the tester of the fixes to drains. With two racks of five and two nodes of each draining, some bricks were for a while in one rack only.
Losing that rack lost them.

**Cause.** The planner knew the racks only of nodes that stay. So a move did not seem to crowd a rack if one of its two copies was on a draining node.

**Fix.** The planner knows the rack of every active node, and keeps the limit of those that stay. A temporary set's move towards its target is held to the same rule.

**Wrong guess.** The first sign was a job's commit in one rack, and was put down wholly to the choice of heirs. That was a fault too, and hid this one.

**Test.** `drains_in_both_racks_never_put_all_copies_in_one`. The rule for temporary sets was found by reading, and has no test of its own.

**Cost.** None.
