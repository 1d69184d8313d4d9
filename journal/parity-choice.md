# Which outputs get parity

**Problem.** [Parity](parity.md) writes half as much as three copies, but it sends the source twice. So it is faster only if the links keep up with the disks, and it has costs after the job.
[The manual](../docs/protection.md) says what users see.

## The rule

It is in `coordinator/protection/rule.rs`, and `Striping::WhenFaster` switches it on. An output gets parity if all of these hold.

- It is on its source's grid, and one copy is expected to take 32 MiB on each node, and a third of its source. A running maximum or minimum is taken to be far smaller.
- It is not a scan along time of [a narrow array](parity-speed.md#scans-that-cross-bricks), nor one across bricks [along another axis](pool.md#other-shapes).
- The links have two thirds of the disks' rate, and sending the source twice takes less time than the disks would need for copies.
- The cores are not the limit anyway. Their rate, 1.5 GB/s for each operator, is an estimate that no run has checked.

A rerun on an appended source keeps the protection of the version that it replaces. A job whose earlier run had stripes keeps them. A change of form would lose work that could be reused.

| Where the rates come from | |
|---|---|
| A setting | Not built. The default would be wrong on half of all clusters |
| What earlier jobs saw | Not built. A new cluster has no earlier job, and a job that waits for its disks never shows what its links can do |
| **A brief test as the last stage starts** | Kept. Up to seven nodes each write a 40th of their share for at most 0.5 s, while they download from another node. The median of those that answer counts |

A busy node answers from its last quiet test. If it has had none, or a test fails, the error is towards copies. A node with several disks times one, and multiplies.

On 100 machines whose capped disks allow a burst, 14 of 42 tests gave nothing or a link of 0 MB/s, because the write was over before a second reply had come. Two such zeros outvoted
one sound test, and an ffill took 21.6 s with copies, against 10.5 s with parity. A test now needs six replies, and a node tries up to three times, by when the burst is spent.
On 12 machines, one job in nine then still got copies, and took 19.9 s against 11.3, since bursts had taken part of most tests. So a first test that finds the link too slow is also repeated.
That is calculated to cost under 1% of a job where the links really are slow.

All times below are single runs of an unoptimised build of 30ff12f, while other work kept the machine's load near 100. The first job of a new cluster, a cumsum, chose as follows.

| Setting | Choice | Limits |
|---|---|---|
| `fat` | Parity | 1.16 |
| `even` | Parity | 1.33, against 1.30 when parity is asked for and nothing is tested |
| `half`; the same with two disks in each node | Copies | 2.20; 2.49 |
| `thin` | Copies | 2.45 |

## One model, and a test that load cannot fool

The rule above had three thresholds, and its test counted only its own bytes on the link. So beside other jobs the link seemed slow, and a node that had no quiet test to fall back on gave copies.

**The rule is now one model of a job's time** on a node's disk, link and cores, [as fitted at full size](local-parity.md#the-model). It is asked about copies and about each feed of parity, and counts a cached source as free to read.
To each it adds one later reduction of the output, since an output is made to be read. That alone puts the line for slow disks at 0.69, where it had been measured at about 0.6 and set at 0.67.

| Where the rates come from | |
|---|---|
| What the meters showed in earlier work, with no test | Not built. A node that has only generated or imported has never filled its link. And the rig, like a cloud's quota or a noisy neighbour, changes the rates between jobs: its first job would be planned for no limits at all |
| The best that a node has ever seen | Not built, for the same reason |
| **The meters, while the node fills its disk and link up** | Kept. They count all work, so other jobs only help. A node draws on four senders, since a busy one gives it a part of its link. It needs no memory of a quiet test, and no count of replies |

Four cumsums were submitted 2 s apart, on the rig at 20 MB/s. These are the MB/s that each found for the link, in one run of each build.

| | `even`, at 20 | `half`, at 10 |
|---|---|---|
| Before | 19, 19, 19 and **1**, which got copies | 9, 9, 9, 9 |
| After | 20, 18, 18, 18 | 10, 10, 9, 9 |

The disk's meter also counts reads that the page cache answers, so another job on a cached source can still make the disk seem fast, which errs towards copies.

## The line at two thirds

These are seconds, as copies / parity, from `python -m rig BINARY --setting S --jobs J [--computed-source] --job-flags "--protect P"`. An earlier output has the same protection as the new one.

| Job | `half` | `two-thirds` | `even` |
|---|---|---|---|
| A cumsum of an archive | 13.3 / 15.8 | 12.7 / 11.7 | 11.4 / 8.2 |
| A cumsum of an earlier output | 13.7 / 15.9 | 12.8 / 12.0 | 11.5 / 8.5 |
| A mean of an earlier output | | 7.7 / 16.3 | 6.8 / 13.6 |

**The line holds for jobs that write large outputs,** whatever they read. The two cross at about 0.6.

**It does not hold for traffic that reduces earlier outputs.** A stage that makes no stripes has no relay, so each of its three voters has the holder read the source again. The mean read 3.0 sources and sent 2.0.
By adding these times, parity wins on `even` while an output is reduced whole less than 0.5 times on average, and at two thirds less than 0.1 times. The jobs were not run together.
The rig has no page cache, which could spare a real holder two of the readings. **[One reading](pool.md) has since brought the mean on `even` to 10 s.**
Moving the line would not cure it, since the loss is in the disks.

## The price

The manual has the table. Its reads and repair are from `--jobs upkeep --computed-source --node-flags "--threads 2 --dead-after 20s"`, less those 20 s. Its small jobs are from `--jobs day --computed-source --day-flags "--rate 5 --jobs 100"`.

| 95th percentile, in ms | Copies | Parity |
|---|---|---|
| Scattered reads, at first; after the repair | 847; 281 | 402; 248 |
| Reads of one box | 259 | 404 |
| Scattered reads with two nodes down | 255 | 1,015 |
| Small jobs, alone; beside large ones | 463; 735 | 642; 1,335 |

Repair read 1.78 copies of the output and wrote 0.24, against 0.53 of each for copies. It is three times slower, where the design expected four to eight.

The fatal sets were counted by asking `node can-stop` about every pair and every three nodes of a new cluster with one array. No pair was fatal.
With parity, any three nodes of one group of twelve are. [Repair and growth add more](parity.md).

## Small jobs on one region

Sixty users ran eight small cumsums a second on one region of an output with parity, on the rig at 20 MB/s. The median took 3.1 s, against 0.35 with copies, since a few holders read each tile three times and sent it twice for every job.
Sharing the reading would have left the links as full. A shard's two borrowers are always the same nodes, so each now keeps the tiles that small jobs have borrowed (`source/lent.rs`), in a 32nd of its memory.

In one run of a debug build, the median was then **134 ms with parity and 238 with copies,** and the slowest 1% took 351 and 752. The rig has no page cache, which is why copies lose there. Regions that are not in demand cost what they did.

## Against Dask, on one machine

A quiet machine had 32 cores and one disk. Twelve nodes with default settings imported Dask's `wide` store, and both sides began with it in the page cache. Dask had lz4, eight workers of four threads, and a `sync`. These are seconds at 746b2c96, without link-time optimisation.

| | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|
| Dask, before and after | 2.04 1.98, 2.24 2.30 | 1.99 1.96, 2.25 2.07 | 2.11 2.04, 1.99 2.09 | 2.58 1.61, 1.57 1.68 |
| Twelve nodes | 1.22 1.13 1.12 | 1.22 1.25 1.27 | 0.78 0.78 0.81 | 1.45 1.44 1.48 |
| Their choice | Parity | Parity | Copies | Parity |
| **Times faster** | **1.9** | **1.6** | **2.6** | **1.1** |
| Eight nodes, with parity forced | 1.01 1.03 1.04 | 1.31 1.19 1.16 | 0.82 0.80 0.80 | 1.31 1.34 1.34 |

Keepers read their own copies, so 0.34 to 0.43 of the input was sent. Five nodes cannot have parity. The running maximum took 0.8 s however it was protected, and 0.37 on five nodes in an earlier sitting. That was not traced.

## Room

A quota is charged a third of what a version takes on all disks. A job that asks for parity reserves half as much for its last stage. One with `auto` reserves room for copies, since
the catalog admits it before anything is measured. Rims are not charged, since nodes add and drop them unasked.

`halocline protect` is an ordinary job with no steps, so it has the votes, the commit and the checks of any other.

## The price of parity

These figures are from single runs on [the rig](../benchmarks/README.md#the-rig): 12 nodes, disks and links of 40 MB/s, no page cache, and an output of which one copy is 1.3 GB.

| The output has | Copies | Parity |
|---|---|---|
| Disk, in copies | 3 | 1.44 |
| The cumsum that writes it | 11.4 s | 8.2 s |
| A later cumsum of all of it | 11.5 s | 8.5 s |
| A later mean of all of it, over time | 6.8 s | 10.0 s |
| Small jobs on it, median: alone; beside large jobs | 152 ms; 218 ms | 254 ms; 627 ms |
| Reads of 1 MiB by eight clients, median: scattered; all of one box | 164 ms; 176 ms | 147 ms; 319 ms |
| The scattered reads with two nodes down | 160 ms | 441 ms |
| Repair of two nodes; the copies of the output that it sends | 7 s; 0.53 | 20 s; 1.83 |
| Sets of three nodes whose loss at once is fatal, of the 220 in 12 nodes | 48 | 220 |
| The same, of the 2,024 in 24 nodes | 96 | 440 |
