# A variable of a dataset that `put` stored took maps of another projection

**Found by** the tester of clients. After `put` had stored a dataset in UTM zone 31, an import appended a map of zone 32 to its variable `sea.sst`. After an import of the same dataset, that was refused.

**Cause.** Only the reader of files noted the mapping in each array's hidden record. `put` kept it in the dataset's record alone, which an append to one variable does not consult.

**Fix.** `put` gives each variable the record of the mappings that it names. The extension module makes that record with the same code as an import.

**Tests.** `test_a_variable_that_was_put_remembers_its_grid_mapping`.

**Cost.** Not timed. A variable that an earlier release stored has no such record until its next append.
