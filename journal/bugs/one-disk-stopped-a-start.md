# One damaged or full disk kept a node with sound ones from starting

**Found by** the testers of disks and of parity. A node exited if one shard's folder could not be listed, if one disk's `format.json` was damaged, or if it was given a second disk while its first was full.

**Cause.** The start passed on each of those errors, although each concerns one shard or one disk. The label that joins disks also needed a free block.

**Fix.** A shard that cannot be listed raises the alarm, and totals that cannot be listed are made again. A disk with a damaged mark is left out, and `status` names it.
A full disk gives up the catalog's probe to make room for its first label.

**Tests.** `test_one_damaged_name_on_one_disk_does_not_stop_a_node`, and `a_full_disk_is_joined_by_another` in `platform`.

**Cost.** None.

**Still open.** If the only disk with a current copy of the catalog fails while the others are full, the node is silent until it is restarted. Going on from an older copy while the node runs was rejected:
the same brief fault on most voters would roll them all back, and the older copy would then overwrite the disk that returned.
