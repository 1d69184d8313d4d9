# A node with one folder began afresh if its disk was not mounted

**Found by** reading the code.

**Cause.** Only a node's disks recorded where they were mounted.

**Fix.** Each node tells the catalog where its folders' file systems are mounted. The leader refuses a new node whose folder has the name of one of the last node's at that address, and lies beneath its mount. An operator who means it removes the old node, or names another folder. Reading `/etc/fstab` was rejected, since it misses other ways of mounting.

**Test.** `no_node_begins_afresh_beneath_the_disk_of_the_last_at_its_address`, in the catalog.

**Cost.** One stored field. The refused node leaves a few small files beneath the mount point. Not timed.
