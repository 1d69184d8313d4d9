# An append to one variable shifted the rows of a dataset's append

**Found by** the tester of the core.

**How it showed.** Both committed, and the rows were out of step.

**Cause.** Lengths were compared before the drafts, each of which then rested on whichever version was current.

**Fix.** The client starts again unless each draft rests on the version that was compared.

**Tests.** `test_an_append_to_one_variable_does_not_shift_the_rows_of_a_rival`.

**Cost.** None. Not timed.
