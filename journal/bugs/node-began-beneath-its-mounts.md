# A node with no disk mounted began as a new node beneath the mount points

**Found by** the tester of disks. The node copied its share to the root file system. Any later start with one disk unmounted was then refused, since the folders were "of different nodes".

**Cause.** Only the disks record where they are mounted, so with none there the node looked new. The folders' owners were also compared before lost mounts were set aside.

**Fix.** A node that finds no trace of itself refuses to make folders in different places on one file system. That is what unmounted disks look like, and never what one folder on each disk does.
Whoever means it makes the folders first. A folder whose mount is lost is also left out whatever it holds, unless it has this node's label, which mends nodes that were struck.

**Test.** `test_a_node_writes_nothing_beneath_its_mount_points`.

**Cost.** None in speed. A node with one folder, or whose folders are the mount points themselves, still cannot tell an unmounted disk from a new one.
