# Voters were chosen by the room on all their disks together

**Found by** reading the code.

**Cause.** Heartbeats gave only the sum, though a log must fit on one disk.

**Fix.** They also give the room on the best disk, by which voters are chosen and a seal is judged.

**Test.** `a_log_needs_its_room_on_one_disk`, in the catalog, covers the leader's half.

**Cost.** One field in each heartbeat. Not timed.
