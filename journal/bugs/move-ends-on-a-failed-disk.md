# A move deleted the old copy after the new one's disk had failed

**Found by** the tester of leads. With `--copies 1`, a drain ended normally and the array was lost.

**Cause.** A node vouched for the shards that it had once seen whole. It had last compared those with its disks before it began the last shard, which may take minutes.

**Fix.** Just before it vouches, it tests each of its several disks and lists its shards. It leaves out any set that has a missing shard or an alarm. An alarm that comes during the write itself is reported straight after it.

**Tests.** `a_move_does_not_end_on_a_copy_that_has_gone_since_it_was_made`, in the simulator.

**Cost.** One listing, and one sync on each of several disks, whenever sets have been filled. This was not timed.
