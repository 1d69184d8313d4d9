# Merging a returned disk deleted a last sound copy, hid a whole shard, or filled the other disk

**Found by** the testers of disks and of leads. A disk was unmounted, repaired around, and mounted again, so its shards had two folders.

**Cause.** The platform merged them by the files' names, always towards the folder in use, and then removed the returned one.
So a rotten brick won over a sound one, a whole shard stayed hidden behind half of one on a full disk, and layers that no brick used were copied once for each version.

**Fix.** The store merges, in a loop of its own (`store/src/strays.rs`). It keeps the folder that has room for what it lacks, and lacks least. That gets each brick which it lacks or has damaged, with its layers,
and a file that versions share is copied once. The other folder goes only when each of its bricks is durable in the kept one, and has been read there. Until then both stay.

**Tests.** The first three in `store/tests/store/several_disks.rs`.

**Cost.** A returned disk's room is freed only after that reading. The tests of the disks do not wait for it. It was not timed.
