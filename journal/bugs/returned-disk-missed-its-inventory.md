# A disk that was away during a recovery had its last copies deleted

**Found by** the tester of disks. The entries that a recovery lost had moved some shards to a disk that was unmounted just then. When it returned, its node deleted them as garbage.

**Cause.** A node lists its shards to a recovered catalog once, and sees only the disks in use.

**Fix.** In a recovered cluster, a node tells the catalog of any older shard before it deletes it, unless that catalog has listed the shard as the node's. It then judges the shard again, on a later snapshot.

**Not chosen.** Recording on each disk the generation for which it was listed needs a write, which a full disk cannot take.

**Test.** `a_disk_that_misses_a_recovery_keeps_the_last_copy_that_had_moved_to_it`, in the simulator.

**Cost.** After a recovery, a restore or a move, a node that finds garbage from before its start makes one more write to the catalog. It was not timed.
