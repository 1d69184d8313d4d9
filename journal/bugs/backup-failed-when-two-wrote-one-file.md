# A backup to a folder failed by chance if two nodes wrote the same file

**Found by** the testers of backups and of histories.

**How it showed.** With equal bricks or labels, some backups failed with "it changed during the import".

**Cause.** A writer links its draft to the final name and then removes the draft, which changes the file's time of change. Another writer was reading the file under the import's test for changing files.

**Fix.** Files that the nodes made are read without that test, in backups, in exports and for an export's mark. In a bucket that ignores conditions, two writers changed an object's stamp in the same way.

**Test.** `a_file_that_another_writer_has_just_made_is_not_taken_for_a_changing_one`, in `outside`.

**Cost.** None.
