# A dataset's record was taken for an array

**Found by** the testers of clients and of the operator's tools. `sea@1` gave the newest cells, `max sea` committed 0, and `verify sea` and `restore sea` succeeded without touching a variable.

**Cause.** Only the clients knew what a record was, and nothing said which versions belonged to one.

**Fix.** The catalog keeps each publication's versions beside its record. A number and a restore use those, or are refused. `verify` covers the variables. Plans, reads, edits, URLs and the nodes' exports refuse a record.

**Tests.** `test_a_number_and_a_restore_give_one_write`, `test_the_record_is_never_taken_for_cells`, and `a_number_and_a_restore_give_what_one_write_published` in the catalog.

**Cost.** Backups do not hold those lists. So a dataset from a backup or from 0.4.0 opens by its name, but not by a number, until it is next written.
