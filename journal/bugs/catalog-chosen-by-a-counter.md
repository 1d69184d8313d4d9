# A node with several disks overwrote its catalog with an older or a damaged copy

**Found by** the testers of disks, of backups and of leads, in eight ways. Once it had struck the voters, commits vanished, version numbers were given out again, and revoked tokens worked.

**Cause.** A start took the copy with the highest *epoch*, a counter in a file's name, and broke ties by majority and then by the order of `--dir`. The counter said nothing in these cases:

- Two disks had each been used without the other, or a sync had failed just after the counter was raised.
- A disk was an image from the same start, or release 0.3.0 had changed one copy.
- A disk had been added after the archive that was being restored.
- A file had rotted on one of two disks, or the only full copy could not be listed for a moment.

**Fix.** The epoch is gone, and the catalog judges the copies by what they hold (`catalog/src/copies.rs`). It takes the identity with the latest lineage, the log that ends last in Raft's order, a sound snapshot that fits that log,
and the memory that has seen most. A log with entries that the chosen one lacks is kept under other names. A disk whose copy cannot be listed is not used until the next start, and no node begins afresh beside it.
Copies that cannot be ordered stop the start before any of them is changed. While a node runs, a file that fails its hash replaces no other.

Raft's order is enough for a voter among others. The later log has every committed entry of the earlier, and a restart already assumes that votes were forgotten. A lone voter commits by itself, so its logs are compared entry by entry.

**Not chosen.** Epochs with random ids and ancestors would show that disks were used apart, but not an image, rot, or an earlier release's writes.
Choosing only among folders that are marked `restored` would roll a node back when a marked disk returns after the restore.

**Tests.** `disks_that_were_used_apart_do_not_roll_the_catalog_back` in the simulator, and five in `python/tests/test_disks.py`, from `test_the_newest_catalog_wins_over_older_images_from_the_same_start` on.

**Cost.** A start decodes each disk's log, and catching up holds the catalog's files in memory. Neither was timed. Files named `epoch-*` are left as they are, and are not read.

**What is left.** A lone voter's disks that were used apart are not refused if the chosen log has since been compacted past the other's end. The other is then set aside.
