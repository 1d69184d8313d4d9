# Keeping small jobs quick

**Problem.** Most jobs are small, and they arrive while whole-array jobs fill every core and disk.

**Cores.** A brick is computed in turns of about a millisecond, and turns are shared between users, then between jobs.
That was enough on separate machines from the start: the first lab day there gave a p95 of 117 ms alone and 142 ms beside
a whole-array job.

**Disks.** On one machine it was not. With 8 nodes on one busy disk, p95 went from 54 ms to 1,617 ms. Each node kept up to
ten 2 MiB writes in flight, so the disk's queue held 160 MB, and a small job makes a dozen writes and syncs one after
another. A node now keeps two to eight large writes in flight, and a brick's last write skips that limit.

That was reasoned, not measured, and **it did not cure the problem**: a later day on a quiet machine gave 26 ms alone and
1,156 ms beside the large job. A probe beside such a job shows why. A 64 KiB direct write took 12.9 ms (0.3 when idle) and its
sync 37 ms (0.5), as medians of 48. That is what 8 nodes with two 2 MiB writes each would cause at 2.5 GB/s, on a disk that serves in
order. One small job at a time then took 281 ms, or about twenty such waits. The limit on each node is too high when nodes share a
disk. Next to try: let each node shrink and space its large writes while they are slow, and cut the syncs on a small job's path.

**A dead keeper** takes the median from 41 to 159 ms. A stand-in is chosen only at the coordinator's next 100 ms tick, and
could be chosen as soon as the shard's first receipt comes.

**Round trips.** On one-core VMs a round trip is 2 to 7 ms and a sync 0.6 ms, so a tiny job's 33 ms was nearly all network:
the client 1, opening the name 2, submitting 2, locating the source 2, the order 1, and the commit 2.

| Change | Saves |
|---|---|
| Locate the source while the job is being recorded | 3 ms, measured as the `locate` phase |
| Ask for a tree node's only child directly | One round trip, for a carry between two bricks |
| No second order and no release for a job that ends quickly | Two of each keeper's three calls |
| No search for garbage after a plain commit | A call to the leader from every node, three times a second |

Only the first was timed alone. The others are counted, because runs on these VMs differ by more than they save: one
restart moved the leader, and the time to open a name went from 8 to 14 ms. Submitting against a cached version, on
condition that it is still current, would save two more round trips, and was not built.

**The limit is the busiest keepers' CPU.** Recent dates in a busy region are a few bricks, on a few nodes. A small job cost
such a node about 14 ms, and under a fifth of that was kernels. The rest was system calls, the VM's network tunnel and the
file system's journal.
