# `status` and `can-stop` counted copies on a disk that had failed

**Found by** the testers of disks and of the catalog. `status` named a failed disk and yet tolerated two losses, for as long as its node was copying a shard. A failed disk that hung hid every later failure on its node.
`can-stop` said yes just after a disk had failed.

**Cause.** Only the loop that repairs told the catalog of losses, between its spells of copying. All disks were tested in one round, which waited for the slowest. A roll call asked only whether a node was registered.

**Fix.** A task of its own reports each alarm, after a look that reads no brick (`replicator/losses.rs`). Each disk is tested in its own loop, and one in use whose test hangs makes the node count as stalled.
A roll call has each node test its disks, and report what they have lost, before it answers.

**Wrong at first.** It waited 5 s, so one slow disk made every roll call outlast a caller's timeout.

**Tests.** `a_failed_disk_counts_at_once_although_its_node_is_busy_copying` and `a_roll_call_finds_a_disk_that_has_only_just_failed`, in the simulator, and `python/tests/test_hung_disks.py`.

**Three older tests depended on chance,** and failed once the simulator's timing shifted. One lost a reader at the 21st claim of a stretch, of which a job makes 17 to 49, and now does so at the sixth.
Another counted a job's work against copies that were still moving, and now lets them settle first. The third expected one of two true messages, and now tries further seeds if it gets the other.

**Cost.** A roll call makes a second call to each node, which is a new request, and a sync on each disk. It waits up to 2 s for a disk that hangs, and then counts its node as down, except in judging a drain or a removal. This was not timed on a large cluster.
