# Eight users' slow plans held up everybody's

**Found** by reading, when [plans were given turns](plans-had-no-turns.md), and then reproduced: a plan of one step was answered only after one of nine slow ones.

**Cause.** A node's eight turns, and its room for labels, were held until a plan had been made, however long that took.

**Fix.** A plan that finds no turn or no room may take one further turn, which has room of its own. After a second it is stopped at its next step, and waits for a full turn.

**Set aside.** Passing turns round between steps would keep every paused plan in memory.

**Tests.** `test_a_quick_plan_passes_slow_ones_that_have_all_the_turns`.

**Cost.** Not timed. On a crowded node a slow plan wastes a second. A ninth plan may be in memory.
