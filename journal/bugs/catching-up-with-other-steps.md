# An append that let a variable catch up could put a dataset out of step

**Found by** the tester of the core.

**How it showed.** `sea.temp` alone had 4 January. An append to the dataset with `salt` for the 5th committed, and the dataset could not be read into xarray.

**Cause.** Only the lengths before the append were compared.

**Fix.** Before it publishes, the client compares each draft with the variables that were left out. It may not pass them, and its new steps must have their labels.

**Tests.** `test_a_variable_catches_up_only_with_the_steps_of_the_others`.

**Cost.** Such an append reads those variables' labels, and is refused only after its jobs. Not timed.
