# A version that an undo had made was stored and charged twice by a restore

**Found by** the tester of the operator's tools.

**How it showed.** An array of 8.1 MB was overwritten and brought back with `restore`. After `restore-backup` it was charged 16.2 MB, and its owner's next append was refused.

**Cause.** Each version came back by a job, and shared only with the one just before it.

**Fix.** A version that has the same cells, labels and history as an earlier one is published on that one's cells, by the code that an undo uses. If that one has been pruned meanwhile, a job restores it.

**Test.** `test_a_version_that_an_undo_made_takes_no_room_when_it_is_restored`.

**Cost.** The catalog has one more kind of entry.
