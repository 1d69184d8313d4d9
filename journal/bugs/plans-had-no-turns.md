# One user's plans stopped everybody from submitting, or exhausted a node

**Found by** the tester of stress and limits. Eighty slow calls of `POST /v1/plan` left no node able to accept another user's job. And 150 calls of 120 bytes took a node past 2 GB.

**Cause.** A node made any number of its own plans at once, and all users shared one queue of 16 turns at a witness, which every job needs.

**Fix.** A node makes one plan of each user at a time, and eight in all, and the same again as a witness. The turn goes with the work to its thread, and the work stops at the next step once its caller has gone.
A node asks witnesses about at most eight plans of a user at once. A user may hold half of the room for parsed requests, since plans hold that while they wait.

**Set aside.** Reserving memory by the lengths of a plan's axes would let one slow plan hold the whole budget for labels.

**Tests.** `planning_stops_at_the_step_after_its_caller_has_gone` in `planner`, `test_one_users_slow_plans_hold_up_nobody_else` and `test_many_large_plans_at_once_stay_within_the_memory_limit`.

**Cost.** Not timed. A user's plans wait behind their own slow ones. A witness is told the user's name.
