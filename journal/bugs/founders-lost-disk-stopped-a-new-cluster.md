# A cluster never formed if its founder lost its disk at once

**Found by** reading the code, and then a test. The operator had to empty every node's folder.

**Cause.** Until the others are voters, the founder's log is needed for every commit. They had already joined its cluster, and no cluster is founded while a node knows of one.

**Fix.** A node leaves its cluster if it has no shard and no log with all the voters, no leader has answered it for 20 s, and the first seed has a permit. It stops, and its next start is that of a new node. The operator gives that permit again, because an empty first seed cannot tell this from an old cluster whose other nodes are away. Keeping the first permit until the cluster has formed was rejected, since it would still have to be spent a moment before that.

**Test.** `a_cluster_is_founded_again_if_its_founder_loses_its_disk_at_once` and `a_permit_makes_no_node_leave_a_catalog_or_its_shards`, in the catalog.

**Cost.** One field in a greeting, and one commit for an empty node that is slow to register. Not timed.
