# A node deleted an unrelated `catalog` folder

**Found by** the tester of the operator's tools.

**How it showed.** `node --dir /data` removed `/data/catalog` with everything in it, and logged nothing.

**Cause.** Any folder without `format.json` was marked as new. The catalog then cleared its folder, as it does after a crash in the middle of
founding. The same went for `spool/` and `totals/`.

**Fix.** A node refuses an unmarked folder that holds anything but hidden files and `lost+found`, before it changes even the folder's mode.

**Test.** `a_folder_that_holds_other_things_is_refused_and_left_alone`, in `node/format.rs`.

**Cost.** A node that has lost only `format.json` needs a copy of it.
