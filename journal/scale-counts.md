# What a job costs, as chunks multiply

**Problem.** Systems like this one fail at scale in three ways that a small test does not feel: a carry that passes along a
chain, a tiny object for each chunk, and one object that everybody reads. Each shows in a count long before it shows in a
time, so the counts are measured here, and `tests/cluster/scale.rs` holds them.

| Count | Is measured as |
|---|---|
| Files, fsyncs, messages | A job's statistics. `strace` agrees, as shown below |
| Rounds (`most_rounds`) | Each total and carry bears the depth of the requests that made it. The job reports the deepest |
| Readers (`most_readers`) | The most requests that any one total, carry or rim had on a node |
| Catalog writes | The growth of the Raft log over the job, from `status` |
| Connections | The sockets that the busiest process has open, listeners and clients included |

Unless stated, the cluster is 8 nodes on one 32-core VM, with three copies.

## The same bytes in more chunks

`halocline bench --preset lab --no-floor --repeats 2 --seed 7`, and the same with `--chunks time=400`, in turn, three times, on
a quiet machine (0f96824). Seconds; the first cumsum of each pair fills the page cache.

| | 2,000 chunks | 200,000 chunks | Ratio of the second runs' medians |
|---|---|---|---|
| cumsum | 2.48 0.56, 1.92 0.66, 1.84 0.84 | 1.79 0.68, 1.73 0.71, 2.13 0.79 | 1.08 |
| ffill | 0.99 1.14, 1.19 1.29, 1.65 1.74 | 1.16 1.26, 1.25 1.47, 1.36 1.33 | 1.03 |
| cummax | 0.39 0.38, 0.37 0.36, 0.52 0.45 | 0.37 0.36, 0.44 0.38, 0.39 0.38 | 1.00 |
| smooth | 0.97 1.11, 2.26 1.32, 1.46 1.56 | 2.00 1.27, 1.20 1.39, 1.38 1.37 | 1.04 |

| A cumsum | Bricks | Files | Fsyncs | Messages | Rounds | Readers | Sockets a node |
|---|---|---|---|---|---|---|---|
| 2,000 chunks | 50 | 254 | 438 | 225 to 232 | 4 | 8 | 31 |
| 200,000 chunks | 79 | 341 | 525 | 345 | 5 | 9 | 29 |

The counts follow bricks. A brick joins a power of two of chunks, so the same bytes make up to twice as many in one grid as in
another, with no trend. Sockets were counted in another run. A job writes to the catalog twice, with 64 chunks or a million.

## Rounds

A cumsum of 200,000 × 32 × 32 cells, and then one with `--brick-bytes 16KiB` whose bricks multiply with its chunks (4 × 4 cells each):

| Chunks along time | Same bytes: bricks | Rounds | Growing: bricks | Rounds | Readers |
|---|---|---|---|---|---|
| 2,000 | 63 | 4 | 8 | 2 | 5 |
| 20,000 | 79 | 5 | 79 | 5 | 9 |
| 200,000 | 49 | 4 | 782 | 7 | 12 |

Rounds follow bricks, and are at most two for each factor of eight.

**One chain is left.** Within a chunk, additions run in order, so the pieces of a chunk that is cut along the scan wait for
each other. With all 200,000 steps in one chunk of 819 MB there were 63 rounds for 64 bricks, and it took no longer here
(0.65 s against 0.59 to 0.78, on a busy machine). That depth grows with a chunk's length, never with the number of chunks.

## Two million chunks

With chunks of 1 KiB, a cumsum of all 2,000,000 made 251 files, 435 fsyncs and 250 messages. A cumsum of 64 time steps took a
median of 5.3 ms in 40 runs on that array, and 5.3 ms on one of 20,000 chunks. It read 1.0 MB against 1.2.

With chunks of 200 MB, the array is 400 TB in eight million bricks, which no machine here can store. So the planning functions
were timed alone, for 1,000 nodes, on one busy core and two shapes:

| | At first | Now |
|---|---|---|
| The coordinator plans a job, and lists its shards | 0.3 to 0.5 ms, in a process of 3 MiB | the same |
| The coordinator weighs the shards of a new array | 0.94 to 1.13 s | 0.07 to 0.11 s |
| Each keeper lists its own bricks | 0.50 to 0.52 s, 64 MiB | 0.10 to 0.16 s, under 1 MiB |

**Wrong guess.** We took planning to be independent of size, as the planner is. The two steps after it walked every brick with
several allocations each, and every keeper held the whole list. They still walk every brick, at about 12 ns. An upload's list
of parts, and a job's list of reused bricks, also have an entry for each brick, and were not timed at this size.

## Against strace

Every node was traced through one job on 200,000 chunks in 79 bricks (0e68d2a).

| | Files: counted, traced | Fsyncs: counted, traced | Catalog writes; their fsyncs |
|---|---|---|---|
| cumsum | 341, 341 | 525, 525 | 2; 30, with background syncs |
| smooth | 333, 333 | 525, 525 | 2; 26, with background syncs |
| cumsum of 100 time steps | 6, 6 | 12, 12 | 2; 10 |

The statistics leave out the catalog, where five voters sync each write. Each node also saves what it last saw of the catalog, in
the background, with one file and two syncs. A shard's folder is not counted as a file: the large jobs made 96.

## The naive designs

Commit 66ef5c0 has them, and its `keeper/trial.rs` says how to choose one. They were measured as built on 0f96824. A cumsum of
the `lab` preset (200,000 chunks) on ten one-core VMs, with the answers left unchecked there and sampled in the last table:

| A carry a brick; three copies | Seconds | Files | Fsyncs | Rounds | Readers |
|---|---|---|---|---|---|
| **The tree, in memory** | 1.27 0.89 0.87 | 367 | 597 | 5 | 9 |
| A serial chain | 1.68 1.18 1.12 | 367 | 597 | 79 | 4 |
| An object each | 1.64 1.20 0.92 | 532 | 762 | 5 | 7 |
| One shared file | 1.91 1.00 1.13 | 368 | 675 | 2 | 234 |

Counts are of the last run, in which the last two rows also had stand-ins. With 79 bricks, no design is far behind.

The designs are truly naive when the chunk is the unit, which the trial gets by making each chunk a brick. With one copy on the
same VMs, the chain took **28 s, in 20,000 rounds and 200,048 files**. That flatters it, as it sent only 589 messages: each
column seems to have stayed on one node. Objects and the shared file **had not finished when they were stopped, 170 s after they began to
generate the source. Nor had the tree**, so this does not rank them. Looking for the cause found a real fault in the [cache of totals](carries.md#a-long-column), but
that run was not repeated, and each of those clusters shared its VMs with the earlier ones.

All four did finish on 10,000 chunks, 1,000 along time, with three copies on a busy machine, where the files of cells set the time:

| A carry a chunk | Seconds | Files | Fsyncs | Messages | Rounds | Readers |
|---|---|---|---|---|---|---|
| The tree, in memory | 5.24 | 30,104 | 30,288 | 42,657 | 7 | 12 |
| A serial chain | 5.62 | 30,104 | 30,288 | 35,611 | **1,000** | 4 |
| An object each | 5.55 | **50,084** | **50,268** | 43,688 | 7 | 10 |
| One shared file | 5.25 | 30,105 | 40,278 | 39,388 | 2 | **29,970** |
| **Bricks and the tree, as built** | 0.22 0.10 0.09 | 248 | 432 | 179 | 3 | 6 |

Each naive design shows its failure in a count. But at these sizes, most of the time is won by making the brick the unit.
