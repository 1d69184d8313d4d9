# Keeping small jobs quick

**Problem.** Most jobs are small, and they arrive while whole-array jobs fill every core and disk.

**Cores.** A brick is computed in turns of about a millisecond, and turns are shared between users, then between jobs.
That was enough on separate machines from the start: the first lab day there gave a p95 of 117 ms alone and 142 ms beside
a whole-array job.

**Disks.** On one machine it was not. The first cure, a limit of two to eight large writes on each node, was reasoned and not
measured, and did not work: p95 was still 1,156 ms. [disk-sharing.md](disk-sharing.md) has the one that did.

**A dead keeper** takes the median from 41 to 159 ms. A stand-in was chosen only at the coordinator's next 100 ms tick. Choosing it
as the first receipt comes gave 26 and 77 ms, on other VMs and with a shorter path. [stand-ins.md](stand-ins.md#small-jobs-while-a-keeper-is-dead) has the rest.

**Round trips.** On one-core VMs a round trip is 2 to 7 ms and a sync 0.6 ms, so a tiny job's 33 ms was nearly all network:
the client 1, opening the name 2, submitting 2, locating the source 2, the order 1, and the commit 2.

| Change | Saves |
|---|---|
| Locate the source while the job is being recorded | 3 ms, measured as the `locate` phase |
| Ask for a tree node's only child directly | One round trip, for a carry between two bricks |
| No second order and no release for a job that ends quickly | Two of each keeper's three calls |
| No search for garbage after a plain commit | A call to the leader from every node, three times a second |
| Plan on a numbered version that the node has seen before. Submitting checks that it is still readable | Two round trips of the eight |
| The reply to a submission says where the source is, in place of the first change | A call to the leader, and its round to four voters |
| A shard of one brick stores no page, since the brick's name says the same | One of three inodes, and one of four syncs |

Only the first was timed alone. The others are counted, because runs on these VMs differ by more than they save: one
restart moved the leader, and the time to open a name went from 8 to 14 ms.

Not built: the same for a request that gives no version, as the command line does by default; sending orders
while the job is being recorded, since a shard's folder is named for the job's id; and naming a brick before its sync, which
would save a round of syncs but end the rule that a named brick is whole.

**The limit is the busiest keepers' CPU.** Recent dates in a busy region are a few bricks, on a few nodes. A small job cost
such a node about 14 ms, and under a fifth of that was kernels. The rest was system calls, the VM's network tunnel and the
file system's journal. A profile of small jobs on 8 local nodes, on a busy machine and ext4 with no journal, put 30% of all CPU in
making inodes, 11% in syncs and 9% on the computing threads. That is why pages went. The saving was not timed.

## Threads of their own

Small jobs now compute on [threads that interrupt large ones](stand-ins.md#small-jobs-while-a-keeper-is-dead). With all nodes up, on 8 local nodes and
16 cores of a busy machine, that made no clear difference. `wide` at 96 MiB a node, 30 jobs a second, 300 jobs, taken in turn:

| Seed | At 3fdb86b: alone; beside a cumsum | After |
|---|---|---|
| 21 | 14, 21, 25; 21, 41, 57 | 13, 21, 26; 20, 41, 61 |
| 22 | 13, 20, 23; 28, 57, 68 | 14, 23, 28; 24, 141, 415 |
| 23 | 15, 22, 73; 22, 43, 72 | 14, 28, 41; 22, 45, 70 |

The second run's tail was not traced. Compilers were using the same disk.

## Short jobs shared their reading on fast disks

On 300 machines the benchmark's small jobs should go through about 20 to 80 MB on each node, so they count as large, and shared their reading until they had measured the disks. By then they were over.
On five local nodes with disks of 1 GB/s and links of 170 MB/s, a cold cumsum of two bricks sent 23 to 62 MB, of a source of 45 MB. It took 0.4 to 0.75 CPU seconds, against 0.42 with `--sharing never`, and about the same time.
A run of under 256 MiB a node now starts from the node's last verdict, which has not been timed. A longer one still measures first, since a wrong verdict from a cached job would cost a slow disk three readings.

**Such jobs cannot usefully spread.** A region of 1% of that map is about 20 columns, each in one shard. A model of the dealing gave some node two of them in four cases of five, and three in 3%.
A column takes a node about 0.5 s, and its source would take 3 s to cross a link.

## Why `lab` is slower than `wide`

A small job takes the same share of every axis. On `lab` that is about 6,000 times of 5 x 16 cells, and a tile is 16 times of 32 x 128. So the median job
read 104 MB on its keepers together, against 11 MB on `wide`, and its p50 on 12 idle VMs was 26 ms against 14. Jobs also grow with the array, which
is why 300 and 1,000 machines gave 92 and 197 ms. Tiles that are longer in time would cure it, at the price of short rows for whole-array jobs. That was not tried.
