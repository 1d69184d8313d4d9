# An integral along a long axis was refused

**Found** by the tester of the core. On 160,000 steps, `integrate` and `cumulative_integrate` said that the plan's arrays were past 1 MiB, though it had none.

**Cause.** The planner charged its own weights to the limit on the arrays that a user sends.

**Fix.** They count only towards the graph's limit of 4 MiB, as `docs/access.md` says.

**Test.** `test_an_integral_takes_a_long_axis`.

**Still open.** `cumulative_integrate` also holds a bool for each step, so it is refused just inside the limit (`test_open_refusals.py`). No fix was tried.

**Cost.** None.
