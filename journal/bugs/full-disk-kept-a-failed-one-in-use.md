# A node fell silent if one disk failed while the other was full

**Found by** the tester of disks. The node stayed silent until it was restarted, even once there was room.

**Cause.** The full disk's copy of the catalog had fallen behind, and could catch up only from the failed disk. That one was never left out, since it had the only current copy.

**Fix.** Once another node has committed an entry as the leader, the node writes its identity to a disk that works, deletes the old log there, and uses that disk alone. It then catches up as a voter that has lost its log does. Falling back within the mirror was rejected: it would roll back a lone voter, and could bring back an old identity or the log of an abandoned recovery.

**Test.** `a_node_goes_on_without_a_disk_that_fails_while_its_other_is_full`, in the simulator.

**Cost.** The catalog's only voter still waits for its disk or a restart, since nothing else has its log. Not timed.
