# An undo after `restore-backup` mixed two writes of a dataset

**Found by** the fourth tester of upkeep. `restore sea` succeeded, and left one write's global attributes and scalars over the other's cells.

**Cause.** A backup does not say which variables went with an older record, so the undo asks its user to restore them first. It took any `restored_from` as a sign that they had.
But a version that a backup brings back under a new number has one too, and so has each variable after an earlier undo.

**Fix.** A name notes the version that a user made by restoring it alone, and only that counts. Comparing the versions' dates was set aside, since two clusters' clocks may differ.

**Tests.** `test_an_undo_after_a_restore_does_not_mix_two_writes`. The tester's script passes in both its forms.

**Cost.** A name's record in the catalog gains the field `chosen`.
