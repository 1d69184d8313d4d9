# What stood before 788 TB

These were found by reading. No job of that size has been run: 2^24 bricks are as many files, which the machine could not hold.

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

## What is left

- **An archive that grows by appends keeps the shards of its last rewrite.** Rewriting it for more shards would make one nightly append copy the whole archive, so that was not built.
- **Local carries need twice as many columns on a node as it has cores.** By arithmetic, 788 TB has hundreds of thousands of columns, which is enough for 1,000 servers of 64 cores. 40 TB falls back to the tree on several hundred such servers. The threshold was left, since nothing here could measure a better one.
- A failed task's list of unfinished bricks, and an upload's manifests, are still sent in every poll.
- Placing a new array weighs every shard against every group, which is 144 million steps on 1,000 nodes. It runs once, on a computing thread.
- The tally's work on a change of members still grows as shards times nodes.
