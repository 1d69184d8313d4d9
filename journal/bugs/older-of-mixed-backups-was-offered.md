# `recover` offered the older of two mixed backups

**Found by** the tester of the operator's tools.

**How it showed.** Sent to a node with the older folder, it called the nodes with the newer ones silent, and offered the older catalog.

**Cause.** The census keeps only the nodes that stand as the one that takes it does. It dropped folders from after another restore or recovery. If the
node's own folder was not marked `restored`, it also dropped those that were.

**Fix.** A copy that would pass over such a folder answers `unavailable` and names it, so the client tries its next address.

**Test.** `the_older_of_two_mixed_backups_is_not_offered`, in the catalog's `tests/recovery/histories.rs`.

**Cost.** To go back to the older backup on purpose, the nodes that wait on newer folders must be stopped.
