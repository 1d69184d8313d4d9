# A damaged mark shut every backup in its place

**Found by** the second tester of the fixes for the core. One flipped bit in `halocline-backup` failed every backup to that place and every restore from it, and the message gave no remedy.

**Cause.** Every backup and restore began by reading the place's format from that file. It has no checksum, and nothing wrote it again.

**Fix.** Each backup's root record has its format under a checksum, so a restore does without a mark that it cannot read. A backup writes the mark again, with the format of the oldest sound backup.
It does so only beside a sound backup, so a user's own file of that name is left alone. At first any name such as `2024-jan.finished` passed for one, as the tester of the fix found.

**What is left.** A flip that turns the digit into a later format's cannot be told from a later release's mark. It is still refused, and the message says that deleting the file mends it.

**Tests.** `test_a_damaged_mark_stops_no_restore_and_the_next_backup_mends_it` and `test_a_file_that_only_has_the_marks_name_is_left_alone`. The tester's script passes.

**Cost.** One more listing as a backup begins. It was not timed.
