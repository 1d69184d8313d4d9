# A power cut after a move lost the copied folders (110)

**Found by** a tester of the rules for clones. Release 0.5.0 has it too.

**How it showed.** A cluster was sealed, its folders were copied with `tar`, and it was resumed. `status` said that it would survive two losses. After a power cut in the next half minute,
no node started, and all three copies of bricks were empty files. A restore from an archive did the same.

**Cause.** A node syncs what it writes, and takes what it finds on its disk to be synced. The copier had left everything in the page cache.

**Fix.** A folder that is found to be a copy has its file system synced before it is stamped as the original. Syncing at every start would also cover a copy that keeps its birth time,
but that is a disk's image, which does not pass through this page cache. It would also make each start wait for other programs' writes.

**Test.** Only the tester's script shows it, on ext4 images whose power is cut. The simulator has no copier, so CI has no test of it.
