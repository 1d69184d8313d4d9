# The budgets add up to more than `--memory` (open)

**Found by** the tester of stress and limits. The README's known issues give the peaks.

**Cause.** Each use of memory has its own budget, so that no wait can close a circle (`local/budget.rs`). Summaries have two more for each of sixteen depths. A reservation that is larger than its budget takes all of it and runs.

**Why it is open.** No code was tried, since none of these is a small, safe change:

- One pool over all the budgets brings back the circular waits that they prevent.
- Scaling them down to fit leaves each about a fifth of its size, so many more ordinary reservations would be larger than their budgets.
- Refusing such a reservation refuses ordinary plans. The planner would have to cut bricks by `--memory`, which it does not know.

**Tests.** `reservations_of_all_kinds_together_stay_within_the_limit` and `test_the_longest_line_stays_within_the_memory_limit` are expected to fail.
