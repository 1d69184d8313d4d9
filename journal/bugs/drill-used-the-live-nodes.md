# A backup on spare machines used the live cluster's nodes

**Found by** the tester of the restore. The second form was found by the developer of the fix.

**How it showed.** An incomplete backup repaired itself from the live nodes, and so verified. A live machine with a new disk could join the spares instead of its own cluster.

**Cause.** The engine's calls named a node by its id, which a restore keeps. The restored catalog also has the addresses of the nodes that it left out, and its leader
greeted them in case one had come back empty.

**Fix.** A call names a node by its id and the last restore, so the live node refuses it. The leader greets no node that has had no part in the catalog since its restore.

**Tests.** `test_an_incomplete_backup_takes_nothing_from_the_live_cluster`, and `a_backup_on_spare_machines_does_not_call_an_emptied_live_machine_to_itself` in the catalog's `tests/recovery/histories.rs`.

**Cost.** A node that was not put back gives no copies to the restored cluster until it joins it. An emptied machine that missed the restore finds the cluster only through its `join`.
The spares still connect to the live addresses when they lack a copy, and are refused.
