# A node whose disk had gone counted as a copy for ever

**Found by** the storage, history and operator testers. They emptied or unmounted a running node's folder. `status` stayed healthy, and two
later losses lost the array.

**Cause.** Being alive meant only that a heartbeat had arrived, which needs no disk. The repair pass failed at listing the disk, before it
would have reported anything.

**Fix.** Each node writes, syncs and reads a small file every 2 s, and reports three failures in a row, or a store that cannot be listed, in
its heartbeats. The leader then counts it as silent ([the design](../fitness.md)). A node also looks for one of its bricks every 2 s, and
makes `shards` again if only that has gone.

**Tests.** In the simulator's `half_dead`: `a_node_whose_disk_has_gone_is_replaced`, `a_node_whose_files_are_deleted_is_replaced` and
`a_deleted_folder_of_shards_is_copied_back_unasked`. The history check has `fail-disk` and `empty-disk`.

**Cost.** One small sync every 2 s on each node, and new fields in the heartbeat.
