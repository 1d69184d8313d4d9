# A variable that an administrator added to a dataset locked its owner out

**Found by** the tester of the core.

**How it showed.** An administrator added a variable to a user's dataset. That user's appends were then `denied`.

**Cause.** A new name goes to the user who writes it.

**Fix.** A new name of a publication goes to the owner of the dataset's record.

**Tests.** `a_variable_that_an_administrator_adds_is_the_owners`.

**Cost.** None.
