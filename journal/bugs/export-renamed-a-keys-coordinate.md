# An export renamed a key's coordinate, and the restored array refused its appends

**Found by** the tester of files, from the code.

**How it showed.** An array with the key `cast number` was exported and imported. Its coordinate was then `cast_number`, and the next append was refused.

**Cause.** An export renames coordinates that Zarr or CF would not allow, but its record of the keys had the old names.

**Fix.** The records say which coordinates were renamed, and an import gives them their names back. Renaming the key instead would not have helped, since the nightly files have the old name. A renamed dimension keeps its new name, and its key follows it.

**Tests.** `test_a_key_outlasts_an_export_that_renames_its_coordinate`.

**Cost.** Such an export has one more record, which earlier releases ignore.
