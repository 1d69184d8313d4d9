# A stripe could have three members in one rack

**Found by** the tester of parity. After a rack was drained, or racks were named, a healthy and settled cluster lost an output with one rack. Growth did the same for as long as its moves lasted.

**Cause.** A stripe that no move could spread was not counted as crowded. The planner also counted each other place at its destination, although a move into a rack may end before the move out of it.

**Fix.** Such a place [gets copies](../stripes-that-do-not-fit.md). Both ends of every other move count. One rule, `is_safe_move`, guards every move, including a returning node's,
and a move that a change of racks has made harmful is called off.

**Tests.** Those in `state/tests/places/copies.rs`, and `any_cluster_settles_and_no_step_lowers_a_margin`, in the catalog.

**Wrong at first.** The random test held a move to its margins even when a loss had overtaken it. Such a move can end with a lower count, although its old copy stays until the repair is over. The test excuses only those moves.

**Cost.** Space, for stripes that do not fit. A drain waits for a set's repair before it moves that set, and waits for room rather than put all three copies in one rack. The log has two new steps.
