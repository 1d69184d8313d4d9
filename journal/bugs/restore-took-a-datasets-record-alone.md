# `restore-backup --only` took a dataset's record alone

**Found by** the tester of the operator's tools.

**How it showed.** `--only sea` succeeded and restored no cell, and with `--check` it found no damage although the variables' packs were gone.

**Cause.** The record was taken for an ordinary array.

**Fix.** The variables that the backup's newest record lists are checked and restored with it.

**Test.** `test_only_a_dataset_takes_its_variables_too`.

**Cost.** A record cannot be restored without its variables.
