# The measured runs up to 0.1.0

Every figure here was measured on 0.1.0 or on a commit before it. No witness then checked halos, totals or imported cells, and a rerun
shared tiles unread, so later releases do more work. [The manual](../docs/performance.md) has the current figures.

A time runs from submit to committed, with reuse off and three synced copies, unless its table says otherwise. The data is float32 with noise,
30% land and 5% gaps. `halocline bench` and the Dask driver compare a sample of the answers with a reference. Times taken from a job's own
statistics were not checked.

## The standard run

This is the main job as a lab would meet it: **cold**, on an array with 50 levels. Each job is compared with its [limit](../docs/command-line.md#benchmarks),
the time that the same disks need to read one stored copy of the source while they write 1.25 stored copies of the output.

The cluster is 12 VMs, each with two AMD EPYC cores and 8 GiB. The source is `halocline bench --preset deep`: 48.4 GiB, or 19.3 GiB a stored copy.
The VMs' network gives a node only about 170 MB/s, so their disks are also capped, for reading and writing apart, to restore a real cluster's proportions.
These figures are for 1aea7a8, timed by [`versus.py`](../benchmarks/README.md#one-build-against-another). [The journal](yardstick.md) has the rest.
About 0.5% of each output's cells were compared with the reference, and were exact.

| Seconds, and the median in limits | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|
| Disks uncapped | 7.6 6.7 6.0 (6.6x) | 7.2 6.8 6.3 (4.3x) | 4.5 4.7 4.7 (8.9x) | 18.5 18.4 17.3 (13x) |
| 300 MiB/s | 17.9 17.7 17.8 (3.3x) | 17.8 17.9 17.9 (2.7x) | 17.6 17.6 17.8 (3.3x) | 30.1 30.6 29.8 (4.7x) |
| 50 MiB/s | 106 106 106 (3.2x) | 107 107 107 (2.6x) | 106 106 106 (3.2x) | 288 283 (7.3x) |
| Stored copies read | 3.0 | 3.0 | 3.0 | 5.2 to 8.5 |
| GiB written; and sent | 36; 0.0 | 58; 0.0 | 3.4; 0.0 | 55; 6.4 |
| CPU ms a GiB, uncapped | 1,798 | 1,610 | 1,278 | 4,531 |

## Sizing a 40 TB lab

This is **extrapolated** from the standard run, which was 31 times smaller a node. It is for 300 nodes with two cores each, and data that shrinks as ours does, to 40%.

| For each node, with 133 GB of the array | |
|---|---|
| Disk for three copies of the source | 160 GB, or 400 GB if it does not shrink |
| Disk for each whole output that is kept | 10 to 160 GB, or 400 GB |
| A whole cumsum; a smoothing, with a fast disk | 3.5 minutes; 9.5 minutes |
| The same, with a disk that reads and writes 300 MiB/s each | 9 minutes; 15 minutes |
| Network for that cumsum; that smoothing | Under 1 GB; 18 GB |
| Memory | [`--memory`](../docs/command-line.md#node-settings), which grows with the threads, and [more for the catalog](../docs/large-clusters.md#versions) |

Buy disk speed first, then cores.

## The other runs

Unless stated, every figure below is for a source in the page cache, as with `halocline bench --warm`.

| Shape | As the preset | With 512 MiB a node |
|---|---|---|
| `wide` | 4.3 GB, in 256 chunks of 16 MiB | More chunks |
| `long` | 1.3 GB, in 20,000 chunks, all along time | |
| `lab` | 3.3 GB, in 200,000 chunks, 20,000 along time | Larger chunks |

**The VMs** each have one AMD EPYC core (AVX-512) and 4 GiB. Their network runs through tunnels that use that core, with round
trips of 2 to 7 ms. In most jobs some VM takes twice the median's time, runs vary by 30% or so, and one set of VMs can be twice as fast as the next.
Figures are at a5cf47c, or at most three small fixes before it, unless another commit is named.
**The workstation** is one VM with 32 such cores, 125 GiB and one virtual disk.

## Whole-array jobs

`halocline bench --warm --preset SHAPE --mib-per-node 512`. The *floor* in these tables is the slowest node's time, in the same run, to read the source
and write three uncompressed copies. Jobs write far less than that, so the floor is more lenient than the limit, and `bench` does not report it.

| Seconds | Nodes | Floor | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|---|---|
| `wide` | 12 | 0.56 | 1.20 1.05 1.01 | 0.92 1.13 1.00 | 0.81 1.16 0.81 | 2.62 1.73 1.76 |
| `lab` | 12 | 0.76 | 1.35 1.19 1.61 | 1.68 1.14 1.10 | 0.84 0.86 0.82 | 1.90 1.40 1.71 |
| | 30 | 0.87 | 1.63 1.40 1.30 | 1.24 1.37 1.21 | 1.00 1.05 1.13 | 1.78 2.09 2.07 |
| | 300 | 0.95 | 2.15 1.55 1.94 | 2.07 1.38 1.51 | 1.43 1.05 1.10 | 3.75 2.25 2.36 |
| | 1,000; answers not checked | lost | 3.26 2.34 2.73 | 2.06 3.31 2.21 | 1.97 3.50 2.02 | 5.00 3.57 5.43 |
| *At 3fdb86b, on faster VMs:* `lab` | 12 | 0.27 | 0.65 0.54 | 0.57 0.50 | 0.43 0.42 | 0.87 0.72 |
| *At 24c46b7:* `lab` | 1,000 | 1.24 | 3.20 2.69 2.35 | 2.72 4.44 2.01 | 2.19 2.18 1.89 | 7.21 5.07 4.15 |
| *At fa6cc4f:* | | | | | | |
| `wide`, `--no-compress` | 12 | 0.51 | 1.38 1.38 1.14 | 1.42 0.99 0.80 | 0.87 0.85 0.98 | 2.12 2.07 1.83 |
| `lab`, `--no-compress` | 12 | 0.47 | 1.59 1.60 1.66 | 1.56 1.70 1.67 | 1.74 1.44 1.46 | 2.05 2.28 2.25 |
| `wide`, disks held to 200 MiB/s | 10 | 7.73 | 2.21 2.19 | 3.23 3.33 | 0.70 0.67 | 3.47 3.45 |
| `wide`, 5 GiB a node, larger than memory | 12 | | 10.6 8.6 9.4 | | | 15.9 16.4 15.9 |

| `wide` on 12 nodes, medians | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|
| MB/s of input a node; the floor is 950 | 514 | 538 | 659 | 305 |
| Times the floor | 1.9 | 1.8 | 1.4 | 3.1 |
| Sent between nodes, of the input; and without compression | 0.3%; 0.8% | 0.2%; 0.4% | 0.2%; 0.4% | 4.2%; 10.9% |
| Written in three copies, of the input | 73% | 116% | 11% | 110% |

The first job on a new array also fills the page cache, which is slow on these VMs: at fa6cc4f a cumsum took 2.8 and 3.6 s. A job that reuses
every [brick](../docs/internals/words.md) still reads and checks each of them, and gains little. A [rerun after an append](#archives) does not.

## From 12 to 1,000 machines

![MB/s a node against the number of nodes, for the floor and four jobs](scaling.svg)

The plot has the medians of the `lab` rows, and for 1,000 the floor of the run at 24c46b7. On 1,000 the array is 501 GiB. Those nodes were started
within 11 s of each other, and all were members 9 s after the last start.

| `lab` | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|
| Times the floor, on 12, 30 and 300 | 1.8, 1.6, 2.0 | 1.5, 1.4, 1.6 | 1.1, 1.2, 1.2 | 2.2, 2.4, 2.5 |
| On 1,000, at 24c46b7 | 2.2 | 2.2 | 1.8 | 4.1 |
| Throughput a node on 300 and 1,000, of that on 12 | 69%, 49% | 76%, 52% | 76%, 41% | 72%, 34% |
| The median node's seconds, on 12 and 300 | 0.86, 0.81 | 0.78, 0.77 | 0.64, 0.63 | 1.08, 1.32 |
| The slowest node's | 1.33, 1.88 | 1.12, 1.44 | 0.81, 1.05 | 1.69, 2.29 |
| Cells of the last run compared with the reference on 300, by 50 nodes each in 45 s | 53% | 50% | 56% | 27% |
| On 1,000 at 24c46b7, by ten or eleven each in 55 s | 8.7% | 7.4% | 6.6% | 5.4% |

Every compared cell was exact. These 12 VMs were a slow set with a slow floor, which flatters the ratios: the faster set above ran at 1.6 to 2.9 times
its floor, and at more than twice the throughput a node of the 300. A job waits for its slowest node, and so does the floor, whose median node takes 0.42 s on 300.
Submitting and committing add about 40 ms there. A cumsum on 300 made 16,000 calls, 13,000 files and 20,000 syncs for 3,160 bricks, in five rounds,
and no carry had more than nine readers. The first cumsum and the first smoothing also opened their connections.

| On the lab day | Median machine | Busiest: the catalog's leader |
|---|---|---|
| Core used on 300; by the node alone | 32%; 24% | 54%; 34% |
| On 1,000 | 23%; 15% | 77%; 40% |
| A node's MiB on 300; on 1,000 | 178; 188 | 230; 322 |

**A check by all 1,000 machines at once fails,** so the answers of the last run on 1,000 are unchecked. The catalog lost its leader three times, and
[hardly answered](../docs/large-clusters.md#overload) for the minute that the check lasted. The same check on 300 causes no election.

## Against Dask

How many times faster Halocline is than tuned Dask plus `sync`, from medians, for cumsum, ffill, cummax and smooth.
The runs and settings are in [journal/peers.md](peers.md), and the driver in [benchmarks/](../benchmarks/README.md).

On ten VMs, at 0e68d2a, against SeaweedFS with three copies: **28, 21, 30 and 17** on `wide`, and **22, 28, 17 and 17** on `lab`.
Plain xarray's cumsum of `wide` was 78 times slower. Dask sends every byte through the tunnels, so a faster network would help it more.

On the workstation, where Dask keeps one copy. Bold cells are at e99a191, and the rest at 76b5925:

| Dask's store | `--copies 1` | and `--no-compress` | Three copies | and `--no-compress` |
|---|---|---|---|---|
| `wide`, Blosc lz4 | **6.1, 3.7, 11, 2.6** | 2.2, 1.7, 2.1, 1.3 | **2.4, 1.3, 5.4, 1.0** | 0.7, 0.6, 0.6, 0.5 |
| `long`, a file a chunk | 13, 7.4, 22, 19\* | | 5.9, 2.9, 11, 6.9\* | 1.4, 1.4, 1.6, 3.2\* |
| `long`, sharded | 8.8, 4.7, 9.6, 3.1 | | 4.1, 1.8, 5.1, 1.1 | 1.0, 0.8, 0.7, 0.5 |
| `lab`, a file a chunk | 27, 13, 60, 17 | 6.5, 5.6, 7.7, 8.8 | 9.8, 4.8, 27, 7.1 | |
| `lab`, sharded | **5.0, 2.9, 5.8, 2.7** | 1.4, 1.5, 1.2, 1.4 | **2.5, 1.2, 3.9, 1.1** | |

\* Flattered by a slow `sync` after Dask's runs. Empty cells were not measured. The disk is the limit here, so most of the gain
comes from writing fewer bytes.

## Whole calculations

`python -m peer.lines` on the workstation, at e99a191: ten years of daily half-degree maps (3.8 GB), with one synced copy on each side.
Dask runs xarray with flox, numbagg and numba kernels, on a store that is chunked for each line. Each row's first run was checked against
plain xarray, and is left out on both sides, since Dask compiles in it. [The journal](peers.md#whole-calculations) has those runs and the tuning.

| Seconds | xarray on Dask | Halocline: median and range of nine | Times faster |
|---|---|---|---|
| Running total of the anomaly by day of year | 1.86 1.85 1.87 | 1.36 (1.06-1.46) | **1.4** |
| Heat content, of 4.0 GB with 32 depths | 2.15 2.23 2.16 | 1.03 (0.93-1.19) | 2.1 |
| Degree heating weeks | 1.46 1.53 1.67 | 0.40 (0.38-0.45) | 3.8 |
| Length of a heat wave | 1.35 1.27 1.27 | 0.51 (0.48-0.57) | 2.5 |
| Year to date | 1.46 1.45 1.41 | 0.70 (0.67-0.75) | 2.1 |
| `interpolate_na` | 5.21 5.26 5.33 | 0.72 (0.66-0.82) | 7.3 |
| `ffill`, and three passes of `smooth` | 2.34 2.31 2.32 | 0.97 (0.90-1.05) | 2.4 |
| Fronts, with that fill and smoothing | 4.14 4.16 4.29 | 1.38 (1.16-1.51) | 3.0 |
| `cumsum` | 1.36 1.35 1.32 | 0.48 (0.38-0.63) | 2.8 |
| `ffill`, `smooth`, `cumsum` | | 0.69 (0.58-0.72) | |

Dask takes 1.3 s only to copy the source. The chain takes 3.3 times the CPU of one `cumsum`, on cores that it leaves idle.

These are seconds on 12 VMs, where cores are the limit, for ten generated years of 480 x 920 cells (6 GiB) with three copies. The answers were not checked.

| 12 VMs | Seconds | At |
|---|---|---|
| `cumsum` | 0.82 0.92 0.72 | 09de7ed |
| `ffill`, `smooth`, `cumsum` | 2.54 1.99 2.17 | |
| Degree heating weeks | 2.61 2.15 2.29 | |
| `interpolate_na`, with `max_gap="5D"` | 1.81 1.52 1.75 | |
| Fronts | 4.78 5.11 5.45 | |
| 16 passes of `smooth` | 14.0 12.2 11.5 | 9d823ff |
| A mean by day of year | 1.43 1.37 1.17 | 21c5ded |
| Running total of the anomaly by day of year | 2.65 2.63 2.55 | |
| Length of a heat wave | 1.40 1.61 1.52 | |

The last three take two to three times as long on an array with [too few columns](columns.md) to keep each on its own nodes.

## Small jobs

`halocline bench day --rate N`: 60 users, a few busy regions and dates, and 1,000 jobs of at most 0.1% of the array, submitted
on schedule. Milliseconds at p50, p95 and p99, one run each. No job failed. The cumsum's change is between medians.
Forty outputs of each phase were compared with the reference.

| Cluster | Jobs a second | Alone | Beside a whole-array cumsum | p95 grows | The cumsum slows |
|---|---|---|---|---|---|
| 12 VMs, `wide` (fa6cc4f) | 10 | 30, 49, 63 | 42, 101, 154 | 2.1x | 1% |
| | 20 | 27, 46, 58 | 37, 81, 114 | 1.8x | no |
| | 40 | 36, 83, 115 | 56, 177, 335 | 2.1x | 101% |
| | 70 | 31, 50, 62 | 48, 105, 131 | 2.1x | 76% |
| | 100 | 45, 102, 139 | 81, 237, 413 | 2.3x | 308% |
| The same, with a node killed (846d29b, a99bdd4; three runs of 260 to 300 jobs) | 20 | | p95 110, 162, 124 | 2.4x, 2.8x, 2.6x | |
| The same code, with disks held to 200 MiB/s and no node killed | 20 | | p95 178 | 3.4x | |
| 30 VMs, `lab`; 600 jobs | 20 | 70, 134, 176 | 83, 162, 217 | 1.2x | 33% |
| 300 VMs, `lab`; jobs of 16 to 160 MB | 20 | 105, 290, 446 | 119, 297, 443 | no | 24% |
| 1,000 VMs, `lab`; jobs of 54 to 540 MB; answers not checked | 20 | 217, 953, 1,277 | 222, 680, 977 | no | 142% |
| The workstation, 8 nodes on one disk; three runs of 200 jobs | 10 | p95 20, 26, 24 | p95 48, 63, 54 | 2.4x | 14%, 2%, 9% |

The p95 holds at 100 jobs a second, or 8 a node, but the large job then hardly advances. On the workstation (bb7b2b6) it breaks between 100 and 250.
On the same schedule, Dask's p95 beside its cumsum was 38 times ours on ten VMs (7,041 ms), and 490 ms on the workstation.

## Archives

On the workstation with five nodes, at an earlier commit. [The journal](appends.md) has each run.

| 11,000 days of 128 x 256 cells, and 365 appends; two runs | cumsum | smooth |
|---|---|---|
| Chunks computed on the worst night | 0.145% | 0.145% |
| The median rerun, ms | 30, 30 | 20, 23 |
| A cold run after the year, ms | 318, 395 | 520, 833 |
| A cold run on the same array imported at once, ms | 297, 403 | 565, 677 |

`benchmarks/archive.py`, with eight nodes and daily packed files of quarter-degree maps, on 16 cores of a busy workstation. These are medians of three, and
[the journal](imports.md) has the ranges and the commits. The export was timed at 7dcd04e, on a quiet one. Those runs' cells were not checked.

| | On the nodes | Through the client |
|---|---|---|
| Importing 1,024 days (4.3 GB), in seconds | 1.79 | 1.70, or 1.1 to 1.4 times what the disk needs for three copies |
| Importing 48 days, in times what the disk needs | 1.9 | 2.8 |
| Exporting 1,024 days, and times faster than zarr-python writing from memory | 1.52; 3.5x | 2.33; 2.3x |
| Peak MiB | 278 and 302, for 48 and 1,024 days | 378 and 440, for 1,024 and 10,240 very compressible days; 566 for 1,024 noisy ones |

On 12 VMs (e20edb9), importing 1,536 such days (6.4 GB) on the nodes took 9.97, 8.88, 8.45 and 8.93 s, with the files in each node's page cache.
Plain TCP moved the same 2.8 GB between them in 3.16, 2.80 and 2.88 s, and their disks took three copies in 0.16 s at most.

`benchmarks/reads.py` on the same 16 cores, as medians of three. [The journal](reads.md) has the commits, and more shapes.

| Milliseconds | Python | zarr-python |
|---|---|---|
| 2 GB, whole | 202 | 547, or 104 with its `zarrs` plug-in |
| 8 MB, whole | 4.7 | 3.0 |

## Since the first version

The workstation with 8 nodes and three copies: `halocline bench --preset SHAPE --repeats 2 --no-floor --seed 60154`, with the two
commits taken in turn. Seconds, in three rounds. Each round's first cumsum also fills the page cache, and is left out of the gain.

| | `first-version` | e99a191 | Gain |
|---|---|---|---|
| `wide` cumsum | 4.92 2.01, 4.11 2.57, 4.29 2.37 | 3.36 1.10, 2.56 1.43, 2.70 1.57 | 1.7x |
| ffill | 2.96 2.86, 3.45 3.46, 3.50 3.59 | 1.61 1.77, 1.95 1.90, 2.27 2.05 | 1.8x |
| cummax | 0.53 0.59, 0.56 0.56, 0.61 0.65 | 0.35 0.39, 0.38 0.42, 0.38 0.37 | 1.5x |
| smooth | 3.55 3.22, 3.61 3.60, 3.64 3.56 | 1.95 1.88, 2.02 1.90, 1.94 1.90 | 1.9x |
| `lab` cumsum | 3.12 1.08, 3.76 1.14, 3.86 1.26 | 1.62 0.75, 1.73 0.78, 1.70 0.82 | 1.5x |
| ffill | 2.31 2.46, 2.62 2.63, 2.70 2.78 | 1.39 1.45, 1.45 1.58, 1.57 1.59 | 1.7x |
| cummax | 0.44 0.48, 0.45 0.50, 0.47 0.53 | 0.32 0.32, 0.33 0.32, 0.34 0.33 | 1.5x |
| smooth | 2.41 2.41, 2.76 2.81, 2.63 2.75 | 1.52 1.39, 1.47 1.46, 1.83 1.63 | 1.8x |

Against 8434835, from before fusion, quotas and monitoring, the four jobs' medians changed by +12%, +11%, -11% and +7%. The machine slowed throughout, and only
cummax lies outside the older commit's range. Small jobs were slower in each pair: their p95 went from 20 to 24 ms alone, and from 45 to 54 beside a cumsum.

## Under faults

Whole-array jobs ran back to back, with five small jobs a second. Two machines were destroyed at once, and about a second later a node that shares
bricks with one of them was paused for 25 s. The times are the client's.

| Seconds | Before | In flight, or the next | With three nodes out |
|---|---|---|---|
| 300 VMs, smooth | 3.74 2.61 3.13 | 3.86 | 3.08 3.51 |
| cumsum | 1.68 1.76 | 3.84 | 2.06 1.98 |
| 1,000 VMs, smooth | 4.78 3.38 3.92 3.96 3.89 | 8.42 | 4.85 4.34 |
| cumsum | 2.95 3.08 2.80 2.73 2.69 | 3.68 | 3.23 3.84 |

No job failed, and the slowest small one took 2.0 s on 300 and 2.3 s on 1,000. On 300, 27% and 56% of the two outputs in the middle column were compared with
the reference, and were exact. The other answers were not checked. From `node remove`, repair took 8.1 s for 6.3 GB on 300, and 6.2 s for 3.9 GB on 1,000. Left alone, it starts after `--dead-after`.

Growing from 12 VMs to 18 with cumsums running (fa6cc4f) took about 15 s. They slowed from 1.5 s to at most 2.5, and then took 0.7 to 0.9.
New nodes [copy about their share](growth.md), and no more.

In a stream of 30 ms jobs on 12 VMs (d8abd3f), the longest wait was 1.22 and 1.38 s when the catalog's leader was killed, and 3.01 and
1.36 s when it was stopped. The client now leaves a silent node half a second sooner, and [that case](catalog.md) has since been timed only in simulation.

## Targets that are missed

| Target | Measured | What limits it |
|---|---|---|
| The standard run near its limit | 2.6x to 13x | Each of three replicas reads, computes and writes a whole copy |
| Within 1.5x of the floor | Usually met by cummax. The rest take 1.4x to 3.1x on 12 to 300 VMs, up to 4.1x on 1,000, and up to 4.8x without compression. Met with slower disks | One core must read, decode, check, compute, hash and encode three copies' worth, while the floor hardly uses it. And the job waits for the VM that is slowest just then. |
| On 300 and 1,000 nodes, 70% of the throughput a node on 12 | 69% to 76% of a slow set of 12; 34% to 52% | The slowest VM, which slows the floor about as much. Weighing nodes by [pace](pace.md) helps only where they are always slow. |
| 5x Dask on `long` and `lab` with one copy, and 2x with three | Missed for ffill and smooth when Dask's store is sharded | The disk. Those outputs shrink least. |
| Each whole calculation 2x faster than xarray on Dask | 1.4x for the running total of the anomaly; met by the other seven, two of them narrowly | It reads the source for the means and again for the total, and its 2.1 GB output alone takes about 0.8 s to write. Dask holds each whole series in memory, and reads it once |
| The chain within 1.5x of one `cumsum` | 1.5x to 1.7x by round on the workstation; 2.6x on one-core VMs | Each scan or stencil [computes the steps below it again](fusion.md), on one replica in three |
| Halos under 10% of the input | 13% in the standard run, and 10.9% on `wide` without compression | Three replicas each fetch them |
| The whole-array job at most 20% slower | Met up to 20 jobs a second of `wide` on 12 VMs; 24% on 300, and 142% on 1,000 | The nodes that keep the busy dates also have their full share of the large job, and small jobs go first. On 1,000 it was 15% at 24c46b7, and the rise is not traced |
| Small jobs' p95 within 3x, with a slow disk | 3.4x, and 5.1x in an earlier run | A small job waits for the writes that are already queued |
| An import within 1.5x of the disks | Met for 1,024 days through the client; 1.4x to 1.8x on the nodes; missed for small imports | Most maps must be inflated before a brick is whole, and the disk waits meanwhile. |
| An import within 1.5x of the network | 3.1x on 12 VMs | One core both imports and runs the tunnels, and each takes about half of its busy time |
| An import's memory stays level | Met by the nodes. The client's grows by a sixth over a tenfold input | About 7 KB for each file |
| `read()` 2x faster than zarr-python | Met for large reads, but not against its `zarrs` plug-in; missed for small ones | A small read pays for HTTP, a hop and waking threads |
| Commits within 3 s of losing the leader | One run of four took 3.01 s | It matches the 3 s that the client then gave a silent node |
| No shape more than 3x slower a byte than the best | One long series is 3 to 4x slower; many smoothing passes and one-byte types, up to 11x | [journal/wide.md](wide.md) has each case |
| An idle node under 1% of a core and 50 MiB | Met by the median node. The leader of 1,000 takes 1.2% and 62 MiB | A hundred heartbeats a second |
