# An overwritten store kept only its top permissions, and a protected one left a copy

**Found by** the third new tester of clients. The second was a regression of the fix for permissions.

**Cause.** Only the top folder was given the old mode. If that forbade writing, the swap failed and the draft could not be emptied.

**Fix.** Every file and folder that differs gets the old permissions. A store that cannot be written is refused before the export begins.

**Tests.** `test_a_replaced_store_keeps_its_permissions_throughout` and `test_an_export_over_a_protected_store_leaves_nothing`.

**Cost.** One more sync for each file whose mode or group has to change. It was not timed.
