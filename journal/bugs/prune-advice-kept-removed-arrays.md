# The guide's `prune` freed nothing of removed arrays

**Found.** By the operator's tester.

**Cause.** The guide said `--keep 1`, which keeps a removed name's last version.

**Fix.** It says `--keep 0`. A current version always stays.

**Test.** `test_the_guides_prune_drops_removed_arrays` runs the guide's own line.

**Cost.** None.
