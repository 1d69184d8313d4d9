# A backup succeeded although a file that it shared with an earlier one had rotted

**Found by** the tester of known issues. The journal had listed it as open.

**How it showed.** After one bit of a pack was flipped, the next backup exited with 0, and a restore refused it.

**Cause.** Without `--verify`, a backup only asked whether a pack had a file.

**Fix.** Every backup has [each of its files read](../checked-backups.md) before it is marked finished. A damaged one fails the backup, and is named.
Writing it again would mean replacing a file, which nodes never do. `--verify` is still accepted, and has no effect.

**Tests.** `a_backup_names_a_damaged_file_that_it_shares_and_is_not_marked_finished` in the simulator, and
`test_a_later_backup_mends_what_is_missing_and_can_find_what_is_damaged`.

**Cost.** Every backup reads one compressed copy of all that the cluster holds, even if nothing has changed. Not timed.
