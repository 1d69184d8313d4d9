# A file without labels was appended again by its second repeat

**Found by** the tester of files. It was the limit of [an earlier fix](append-killed-as-it-ended.md): the command line refused only the first repeat, and Python and HTTP refused none.

**Cause.** Only a note on the client knew of the append. It was removed by the first refusal, so that a deliberate repeat could pass.

**Fix.** The array's hidden record keeps 64 bits for each file that is appended along a dimension without labels: a hash of its real path, its state, the variable and its labels (`series/later/sources.rs`). An append with no key is refused if it has such a file. The record is committed with the cells, so it holds for every client and for two at once, and an undo takes it back. A deliberate repeat is a copy of the file, or has `--key none`, which the manual says takes any step twice.

**What cannot be fixed.** Take two programs that call `put` with the same bare cells. One was killed just after the call returned, and has been started again. The other has measured the same values again. The cluster gets the same requests from both, apart from ids that each call draws afresh, and must refuse the first and take the second. The manual promises that bare cells go by position, so refusing both is no fix. The same holds for a file that is written or downloaded again. Only the caller can say which it is, and a key says that. The manual has the limit and the recipe.

**Rejected.** A hash of the cells would refuse a second dry day. The state without the path would take two objects of a bucket for one, if they have equal cells and were uploaded in the same second.

**Tests.** `test_an_array_knows_the_files_that_were_appended`, and `test_an_append_that_has_ended_is_repeated_only_on_purpose`, which had required the second repeat to be taken, and now requires a copy for that. `test_the_same_import_after_a_crash_appends_once` had required that too, and now checks the refusal first. The three tests of waiters, which append one file several times on purpose, give `key="none"`. `test_a_bare_zarr_array_is_appended_by_position` checks that the record does not count as a label.

**Cost.** A program that appends one unchanged file twice on purpose, as 0.4.0 allowed, needs `--key none` once. Such an array's labels grow by 16 bytes a file, up to 1 MiB. A write to an existing array resolves each file's folder once. Not timed.

**Later.** The tester of this fix showed three ways past it. A `chmod` or a new link changed the file's state, so the mark now leaves out the time of change, for which a Zarr array's files are listed a second time. An archive that was made from a pattern remembers `none`, so only a `none` in the append itself now lets a file repeat. A job in place dropped the record, and also that of dates, as the tester of clients had shown. It keeps both unless it changes the shape, since steps that were cut off may be appended again (`test_a_job_in_place_keeps_the_dates_on_record_unless_it_cuts_steps`).

Without the time of change, new cells were refused as a repeat if `cp -p` put them under one name with the same size and time, as the tester of that change showed. The mark of a single file now includes its first and last 64 KiB (`test_new_cells_under_an_old_name_and_time_are_appended`), for two more reads, which were not timed. A change only in the middle of a larger file, or in a Zarr store, could be told only by reading everything before the import starts. It is still refused, so the message says what it judges by and names `--key none`, and the manual has the limit.
