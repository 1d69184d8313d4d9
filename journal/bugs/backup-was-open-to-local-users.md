# A backup to a folder could be read by every local user (103)

**Found by** a check of 0.5.0 against the outside world.

**Cause.** Backups and exports share the code that writes to a folder, and it left the mode to the umask. That suits an export, which an analyst is meant to read.

**Fix.** A backup's files are made with mode 600, from the draft on. Its folders keep the umask's mode, since the names in them are hashes and dates, and a closed parent would hide exports that are later written beside it.

**Not chosen.** Leaving the group's bits would let nodes with different user ids share a place, but a group is often a whole laboratory. Under the usual umask such nodes could not write to each other's folders before either.
Files of earlier backups are not changed, since their modes may be an operator's choice. The changelog gives the command.

**Test.** `test_only_the_nodes_user_can_read_a_backup_in_a_folder`.
