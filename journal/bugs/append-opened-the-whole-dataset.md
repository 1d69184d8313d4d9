# An append needed variables that it did not write

**Found by** the tester of the fix for datasets, and the clients' tester.

**How it showed.** Every append failed after `rm sea.mask`. A `put` that let one variable catch up failed if it had a mask.

**Cause.** The client and the catalog opened every listed variable, and `put` merged them all to word a warning.

**Fix.** A removed variable has no version, and an append passes over it. `put` compares each fixed variable by itself.

**Tests.** `test_an_append_passes_over_a_fixed_variable_that_was_removed` and `test_a_variable_catches_up_beside_a_fixed_one`.

**Cost.** A dataset's list of versions may hold null. Not timed.
