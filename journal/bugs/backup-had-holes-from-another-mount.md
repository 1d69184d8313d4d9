# A backup succeeded with holes if one node wrote to other storage

**Found by** the tester of backups, in two ways: a node was unmounted for three seconds, or still had an old copy of the place mounted.

**How it showed.** `backup --verify` exited with 0, and the restore said that packs were missing.

**Cause.** A node's word was taken for what it had written. It proved that it shared the place only before each brick, and by a number that any copy of the place has.

**Fix.** [Another node reads every file](../checked-backups.md), and the proof is a random number in this backup's own first file. A brick whose files
are not found is written again by another node. Most nodes must see the first and the last file, since the node that runs the backup may be the faulty one.
The same mistake let a restore take the newest backup of an old copy, so most nodes must also agree on which backup it takes.

**Tests.** `nothing_that_a_node_wrote_beneath_its_mount_point_counts`, `a_backup_is_not_finished_beneath_a_mount_point` and
`two_nodes_that_see_an_old_copy_of_the_place_cost_only_time`, in the simulator.

**Cost.** Each brick takes two more small reads, and each record one call to another node. There are four new messages. Not timed.
A node that loses its mount can still leave a few files beneath the mount point, which nothing uses.
