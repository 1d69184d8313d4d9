# What stood before 788 TB

These were found by reading. [One job of over 2^24 bricks](#a-job-of-17-million-bricks) has since run on real machines.

| Wall | What was done |
|---|---|
| An array had at most 2^24 bricks. A brick is between half full and full, and those at edges are less | The limit is 2^26, which is the largest array in bricks a quarter full. A test lays 788 TB out with 192 shapes of chunk, of which 90 passed the old limit |
| Every report repeated the id of every reused brick: about 190 MB in each round of polls | A report lists a shard's new bricks, once, and only if some were reused. Bitmaps and runs were considered, but the coordinator would then walk every brick of a rerun |
| Each worker walked all bricks to find its own, and again for each substitution | It steps through its shards' numbers. Which shards a region touches is found from one period along time |
| An archive that was made on 12 nodes had 48 shards, and so never spread past 144 | A large array has up to 32 shards a node, while each has 4 GiB and they are at most 4,096. So 40 TB on 12 nodes has 384. Arrays with less than 32 GiB a node are cut as before |
| Finding further voters for a striped source went through all members for each shard | It is done once for each holder |
| A new coordinator began at the first stage, and workers forget a finished one after 20 s | Each stage's workers are told where the earlier stages are, and a successor asks a few of them |

For the last, renewing the leases of finished stages would have been less code. But the dead coordinator's own votes would still be made again, and its successor would not know the substitutes.
A record in the catalog would also outlast a restart of all nodes, which this does not. It would have put 50 bytes for each shard of each running job into the snapshots.

## Measured since

**A worker's costs follow its own bricks.** Six nodes of two threads ran a cumsum over bricks of 2 KiB, with `--memory 256MiB` (b37e4320, one run each, answers not checked). An array of 788 TB on 1,000 nodes has about as many bricks a node as the last row.

| Bricks | On each node | CPU seconds: the coordinator's node; the others | Most memory, MiB |
|---|---|---|---|
| 8,192 | 4,096 | 4.0; 3.5 to 4.4 | 148 |
| 32,768 | 16,384 | 16.8; 13.6 to 17.7 | 177 |
| 98,304 | 49,152 | 49.5; 43.2 to 47.5 | 200 |

That is 0.9 ms and 1.2 KB for each brick on a node. **A mean of the first array was another wall.** It opened all its leaves at once, since it counted only their totals. Each node passed 1 GiB, and stopped answering.

**The coordinator's costs follow the open shards.** At c0a830c6, `coordinator/tally/large.rs` played a stage of a minute to the real tally, with no messages, and timed it. These are shares of one core, in a build with little optimisation, while a tick still came every 100 ms.

| Nodes | Shards | Ticks | Reports | Polls |
|---|---|---|---|---|
| 100 | 800 | 3% | 1% | 1% |
| 300 | 2,400 | 15% | 3% | 5% |
| 1,000 | 4,000 | 29% | 4% | 9% |
| 100 | 8,000 | 37% | 11% | 11% |

Losing two of 100 or 300 nodes changed none of that by more than two points. At those rates 8,000 shards on 1,000 nodes would have filled most of a thread.

**Those averages hid a cost of shards times nodes.** Each shard with two receipts searched the whole roll for nodes that can give none, so the cost came at the stage's end. The model is now a test that counts looks at the roll between two ticks.
With 2,400 shards the most were 508,800 on 100 nodes, and 2,908,800 on 600. The roll now keeps that set, and they are 81,447 and 79,428. The test does not count searches of the catalog's list of members.

| Wall | What was done |
|---|---|
| An upload's manifests were sent in every poll, and hashed at every tick | A task is sent until a report lists it, and the hash is kept |
| An archive that grew by appends kept the shards of its last rewrite | **It still does.** 4bf6b2f8 rewrote it once more as its shards passed 32 GiB, and was taken out: in its own test the rewrite never came, and it would have made one append copy 3 TB. Such an archive has 96 shards on 12 nodes. Giving every growing array 32 shards a node from the start would cost each append their syncs |

## A job of 17 million bricks

On 499 machines of two cores, nodes of 37609017 had `--brick-bytes 2048 --memory 512MiB`. An array of 8192 x 1040 x 1024 cells then has 17,039,360 bricks. Generating it took 106 s.
Its cumsum committed after 269 s, with the median node at 76 s, and wrote 52 million files. That tail was not traced. One part in 2,000 was compared, and was exact.

| Over both jobs | The coordinator's node, which was also a worker | The median node | The highest of the others |
|---|---|---|---|
| CPU seconds | 282 | 182 | 268 |
| Most memory, MiB | **3,004** | 317 | **699**, and then 499 |

**So the coordinator was mostly idle, but two nodes passed their memory.** A hundred further CPU seconds in 375 are about a quarter of a core.
The likely cause of its 3 GB is [the count of reused chunks](bugs/285-counting-chunks-took-a-box-for-each-brick.md), which is mended. The job has not run again, and the other node's peak was not traced.

## What is left

- **An archive whose shards are already past 64 GiB keeps them,** since one nightly append would otherwise copy all of it.
- **A new leader can still be replaced with no fault.** Three new clusters of 24 nodes on one core, and three of 12 with links of 2 MB/s, each kept theirs through three jobs. But in [the bad hour](bad-hour.md), at a load of 150, the voters missed a leader three seconds after all had restarted.
  The likely cause is that a voter which had just started remembered no delay, and so waited only 0.2 s. It now [begins with a longer wait](bugs/277-new-voters-had-no-patience.md), which has been tried only in the simulator.
- A shard stays on one drive. A large array has 12 to 96 on each node, so eight drives may be unevenly used by up to a third. Splitting a shard would break the links between versions.
- **Local carries need twice as many columns on a node as it has cores.** By arithmetic, 788 TB has hundreds of thousands of columns, which is enough for 1,000 servers of 64 cores. 40 TB falls back to the tree on several hundred such servers. The threshold was left, since nothing here could measure a better one.
- A failed task's list of unfinished bricks is sent in every poll until the task is given again. That is about 5 KB a shard at 788 TB.
- Placing a new array weighs every shard against every group, which is 144 million steps on 1,000 nodes. It runs once, on a computing thread.
