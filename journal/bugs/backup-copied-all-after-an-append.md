# After one append a backup copied nearly everything again, if time was not first

**Found by** the tester of backups.

**How it showed.** A day that began a new tile made that night's backup copy 29.5 MB of a 30 MB array.

**Cause.** A pack's name covered its tiles' numbers, which change when any axis but the first gets a further tile.

**Fix.** In format 2 the name covers only the type, and the tiles' shapes and hashes. In a place that began with format 1, a backup also looks for each pack under its old name, so nothing is copied for the upgrade.

**Tests.** `test_an_append_that_begins_a_tile_copies_little_if_time_is_last`, and `test_a_backup_of_format_1_is_restored_and_built_on_and_a_later_format_is_refused`.

**Cost.** In such an older place, each new pack costs one more request, and a brick whose packs have old names is copied once more when its tiles are renumbered.
