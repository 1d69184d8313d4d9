# On several disks, files that versions share became copies

**Found by** the tester of disks. An append of 0.5 MiB used up 163 MiB on nearly full disks, and failed. A replaced node held 841 to 995 MiB where the old one held 140.

**Cause.** A hard link cannot cross disks, so a shard asks to be beside the one that it shares with. That wish was dropped for any disk that was short of space, even if all were.
Repair made its wish only at the first link, when another brick's draft had already placed the folder. Copies also ignored the room that is kept for the catalog.

**Fix.** A wish holds unless another disk can spare room for the whole shard. Repair wishes before its first brick, also for an earlier version that is still on its way. Copies leave the same room as drafts.

**Tests.** `a_version_shares_its_files_while_every_disk_is_short_of_space` in `store`, and `test_repair_shares_versions_files_on_several_disks`.

**Cost.** A shard whose wished disk is short of space lists its forerunner once. It was not timed.
