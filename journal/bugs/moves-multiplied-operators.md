# The planner's own choices made sound plans pass a limit

**Found by** the tester of analysis, with four smoothings that were written with `roll`. The other two cases were known issues.

**Cause.** Each move copied all the elementwise operators below it. `cumulative_integrate` carried a flag for each step, beside its eight bytes. A result with empty periods kept a layout that had no numbers for its further bricks.

**Fix.** A plan that has reached 512 operators stores an expression before it moves it. The integral marks its first step with a number. A result that outgrows its layout gets a new one.

**Tests.** `test_cut_plans.py`, `fits.rs` in the planner, and `test_dates_that_did_not_always_come_first_can_grow`. `fits.rs` also covers the panic on `interp` of values in a plan, whose cause was marking an operator with no grid as one to store.

**Cost.** Not timed. Very large plans have more stages.
