# An undo after `restore-backup` mixed two writes of a dataset

**Found by** the fourth tester of upkeep. `restore sea` succeeded, and left one write's global attributes and scalars over the other's cells.

**Cause.** A backup does not say which variables went with an older record, so the undo asks its user to restore them first. It took any `restored_from` as a sign that they had.
But a version that a backup brings back under a new number has one too, and so has each variable after an earlier undo.

**Fix.** A name notes the version that a user made by restoring it alone, and only that counts. Comparing the versions' dates was set aside, since two clusters' clocks may differ.

The same tester met it with datasets from 0.4.0, and suspected a second case, which we then saw. Redoing an undone append succeeded and changed nothing, since a record with the same cells
did not count as a later write. It counts if nothing is known of what it replaced.

**Tests.** `test_an_undo_after_a_restore_does_not_mix_two_writes` and `test_redoing_an_append_after_a_restore_does_not_pass_for_done`. The tester's scripts pass.
The second test first tried a plain undo, which was refused already.

**Wrong at first.** The note outlived the restore that it served, so a second one, of another record, mixed two writes. The tester of the fix found that. A dataset's restore now ends it.
The test of that showed one more mix: the restored variables were noted as those of the record that gave way.

**Cost.** A name's record in the catalog gains the field `chosen`. A variable that was restored before the backup or the upgrade must be restored once more, after `rm` if it has no other version.
