# Targets

Each target of release 0.4.0, and how far it is met. "0.3.0" is 985bb77. Multiples are of the disks' limit on [the rig](rig.md), cold.

## Wrong answers and losses

| Target | State |
|---|---|
| Each of 14 kinds of wrong answer, loss or leak is ended, with a test | Met. Independent testers found three more, which are fixed too: a copied local node that joined its original, SciPy's scalar over a record, and repeats under unlisted dates |
| The 31 scripts that show those faults and refused files pass | Met at adea579. Two pass on an early refusal, so copies that use `seal` and `https` were run too. The first copy can fail in its set-up, probably by calling `resume` before any node listens |
| All twelve published files import with no new flag | Met |
| OSTIA in two parts, and the `lab` preset: four jobs, every cell checked | Met at adea579 |
| The guesses are deleted | The reading of bytecode, the word lists for labels and the guesses from shapes are gone. These stay: the names `time`, `times`, `date` and `year` for a time without units; the names of places in `series/agree.rs`; `api/outdated.rs`, without which 0.1.0's client commits wrong weighted means; and knowing an earlier release's saved plan by its layout |

## Making ready

| Target | State |
|---|---|
| CI always ends, and says why | Met. No mismatch lay behind the old hang in 33 rounds of the large comparisons |
| A stored cluster of 0.3.0 | Met, with three |
| One source of a brick's bytes, and one way to put a node on a shard | Met. A whole-array read costs the nodes about 13% more CPU |
| Every job ends | Met, with scripted faults. Of 2,200 seeds, 2,199 passed. In seed 757 a submit got no answer while a voter was cut off and the network stayed bad; the cause was repeated labels in the log, and is fixed |
| Repair does not wait for a stalled disk | Met. It takes 1.7 s, and the history check's seed 91004 passes unchanged, with no unexpected error |
| Old bugs stay fixed | [145 of 149 scripts pass](regressions.md), one of them after a new fix. Two fail on refusals that are meant, one gives no verdict on 0.3.0 either, and one was last run at adea579 |
| The four jobs are no slower | Met within the noise, as below |
| The engine is smaller | **Missed.** Without tests it went from 16,647 lines to 16,782, before any speed work. The one source saved about 40. The coordinator gained about 165, with the budget of attempts and separate receipts |

Five nodes shared one quiet 32-core machine, and the builds took turns at `halocline bench`. These are the seconds of four runs.

| Source, build | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|
| `lab`, 0.3.0 | 2.76 1.56 1.57 1.82 | 2.16 2.26 2.36 2.69 | 1.15 1.14 1.14 1.18 | 2.29 2.47 2.40 2.43 |
| `lab`, adea579 | 1.42 1.56 1.63 1.69 | 2.05 2.41 2.41 2.50 | 1.06 1.15 1.16 1.18 | 2.11 2.58 2.37 2.66 |
| `wide` ocean, 0.3.0 | 3.16 2.89 2.91 2.87 | 3.51 3.86 3.72 3.78 | 1.61 1.77 1.81 1.88 | 3.35 3.77 3.75 3.95 |
| `wide` ocean, adea579 | 2.75 2.85 3.11 3.04 | 3.34 3.60 4.40 4.03 | 1.76 1.70 1.84 1.81 | 3.41 4.18 3.99 4.26 |

The `wide` smoothing was slower in all four pairs, by 9% at the median, though its range overlaps the old one. That is not explained.

## The main job

These are the default settings on `even`: three runs in turn on a quiet machine, with an eighth of each output exact. [A later section](#against-the-disks-limit) has the seconds.

| Job | 0.3.0 | ff5b5b9e | 26f8e2b1, the final code | Target |
|---|---|---|---|---|
| cumsum | 3.06 | 1.25 | **1.26** (1.25 to 1.31) | 1.3, met |
| ffill | 2.86 | 1.13 | **1.12** (1.12 to 1.13) | 1.25, met |
| cummax, which keeps copies | 3.28 | 3.11 | **1.76** (1.74 to 1.81) | 1.8, met |
| smooth | 5.73 | 1.45 | **1.45** (1.43 to 1.45) | 1.45, just met |

Release 0.3.0 took turns with ff5b5b9e. That showed the cummax's regression, so [one change was taken out](shared-reading.md#fast-disks), and the final code then took turns with ff5b5b9e.
Whatever is given below for ff5b5b9e still had that change, and was not repeated.
Most figures below are single runs on a busy machine, and of earlier builds.

## Reading the source once

These have three copies. Targets are in brackets. Cells in italics are one or two runs of earlier builds, since those jobs now get parity by default.
The others are medians of three runs of ff5b5b9e, on eight cores of a busy machine, with a 32nd of each output exact. They did not take turns with 0.3.0.

| Job | `thin` | `half` | `even` | `fat` |
|---|---|---|---|---|
| cumsum | 2.48 (2.6) | 2.08 (2.2) | *1.80, 1.82* (1.9) | Only with parity, below (1.9) |
| ffill | 2.43 (2.6) | 2.09 (2.2) | *1.90* (2.0) | Only with parity, below (2.0) |
| cummax | 2.80 (2.8) | **3.10,** and later 2.37 (2.4) | Above (1.8) | 1.25 (1.3) |
| smooth | **2.93** (2.9) | 2.37 (2.4) | ***2.18*** (2.1) | *2.08* (2.1) |

The worst single runs were an ffill of 2.82 on `half`, and a cummax of 2.20 on `fat`. The cummax's second three runs on `half` took turns with b2ca3127, which took 2.48, and the 3.10 was probably the regression above.

In turn with 0.3.0, 40464995 took 2.13 for a cumsum, against 3.09, and 1.98 for a smoothing, against 5.59. With four rigs on one real disk, an early build's scans were slower than 0.3.0's,
and named up to 49 substitutes. The [verdicts](slow-nodes.md) have been mended since, but that trial was not repeated.

| Target | State |
|---|---|
| The long axis, a scan along longitude and a chain come within 20% | Met on `even`: 1.68, [2.10](pool.md) and 1.88 |
| A mean is no slower than a cummax | Met: 6.0 s against 6.5 |
| The multiples hold at four times the size | Met in single runs. A cummax took 1.66, and a smoothing 2.03, or 1.37 with parity, in [508 MiB of 512](memory.md) |
| They hold on 30 nodes | A cumsum with copies took 2.04. With parity it takes 1.31 on 13 nodes, and 1.28 on 16 |
| Cached jobs, small jobs and one-core nodes lose at most 5% | **Missed.** At ff5b5b9e, by medians of three in turn on a quiet machine, a cached cumsum lost 26% to 31%, a cummax 28% to 111%, a mean 67%, and a small job 10%. One-core nodes lost 11% to 71% in five cases of six at b2ca3127. The one mend was taken out |
| Rims add at most 12% to an array's disk | Met: [5.4%](rims.md). Quotas are charged for an archive's, and not for an output's |
| One way to read a disk, with a bounded cache | Partly. The page cache was kept, so a second job on a new array is partly cold |

## Parity

It is the default where it is faster. See [its speed](parity-speed.md), [the choice](parity-choice.md) and [striped sources](pool.md).

| Target | State |
|---|---|
| On `fat`: 1.2, 1.2 and 1.3 | 1.13, 1.13 and **1.32,** as medians of three. The smoothing ranged from 1.30 to 1.35 |
| At most 1.45 copies of disk on 12 nodes | 1.35 to 1.45 in tests, and the rig writes 1.46. It is 2.15 on six |
| A cumsum of a striped source: 1.5 | Met: 1.35 |
| A smoothing of one: 3 | Missed: 3.14 (3.02 to 3.18). It sends 4.6 sources, since an output has no stored rims |
| Two nodes killed: 1.6x | Missed: [1.6x to 1.8x](sick-stripes.md). A third of the output then needs copies, which is calculated to take 1.65x |
| `thin` and `half` are no slower | Met, since they keep copies |
| The price | [In the manual](../docs/protection.md#the-price-of-parity) |
| It passes all that three copies pass | Met, by [about 5,500 seeds](parity-faults.md), whose failures are fixed, and [two](parity-check.md) independent [checks](second-parity-check.md). One real power cut lost nothing |

## Sick machines and overload

See [slow nodes](slow-nodes.md), [sick machines beside stripes](sick-stripes.md), [small jobs](small-jobs.md) and [the queue](queue.md).

| Target | State |
|---|---|
| A slow disk: 1.3x | A cumsum with copies takes 1.24x, and a mean 1.32x. With parity it is missed by the job that finds the disk, at 1.5x, since a stripe dissolves. A job that follows at once takes 1.45x, and a later one 1.2x to 1.3x |
| Slow cores: 1.3x | Missed with parity: 1.3x, 1.4x and an unexplained 2.9x |
| A slow link | With one at 1 MB/s, a cumsum took 11 s in place of 407, which is 1.4x. That was one pair. `status` does not name such a node |
| On a striped source: 1.7x | About met: 1.6x to 1.74x |
| A stalled disk: 1.4x | 1.36x with copies, and 1.43x with parity |
| No substitutes and under 1% hedges, with no fault | Met on the rig, and in eleven jobs of twelve on 100 machines. Missed on 499, and under 600 clients |
| The loser of a race is cancelled | Met |
| Small jobs' p95 beside whole jobs: 1.5x | Missed: 2.3x beside one and 3.3x beside four, and 1.9x in the lab day. With five busy cores, narrowing the links' windows gained nothing: 606 ms before, and 656 after. At loads above 110, small jobs took 4 to 50 s in either build |
| Their p99 at a stall or a pause: 0.5 s | Met: 0.17 to 0.39 s |
| Their p99 as the leader is lost: 0.8 s | Met: 0.38 to 0.59 s |
| A crowd gets 90% of the peak | Not shown: 74% and 93%, with the same queue |
| Half the CPU for a small job | Missed. It is unchanged, at about 60 ms, and its profile is flat |
| Four jobs on one source take 80% of their time in turn | Missed: 29.1 s against 28.1 |
| A night costs the same for 1,000 days as for 16,000 | Met in time: 0.19 and 0.21 s to append, and 0.17 and 0.22 s to rerun. The bytes sent still grow |

## A thousand servers

No more than 500 [machines](real-machines.md) could be had, on either of two days, so **the run on 1,000 was not made,** and the first four rows are for 499.

| Target | State |
|---|---|
| All nodes start reading in one second | Met, with no error or election, and all exact |
| The leader has at most 100 connections, and uses 20% of a core | 44 to 64 connections. Its process used 16% to 25%, which is about ten points more than another node's |
| 80% of the throughput a node on 12 | **Missed on 499:** 58% to 67%, in one run. A later build has 84%, 95%, 84% and 86% on 100, by medians of three. There the late machines are out of CPU |
| The leader and one more machine are destroyed | Met. The job committed, and was exact |
| A model of 788 TB stays within `--memory` | Met: at most 289 MiB of 512 |
| Four disks give 3.5 times the throughput | Missed: [3.3x for a cumsum](disks.md), and 2.5x to 2.8x for a smoothing |
| Repair is five times as fast on 100 nodes | Missed: 2.3x. More would make three losses fatal more often |
| A second backup copies about what changed | Met: [19 MB of 2,326](running-backups.md) |
| A year's catalog fits | About 12 GB in place of 36, by arithmetic |

## An analyst's work

| Target | State |
|---|---|
| 25 of 30 calculations run on the cluster | Met: 25 by [an independent model's count](analysis-check.md), and 27 by their implementer's |
| Heat waves by percentile, and a tested page of recipes | Met |
| Twice Dask's speed, cold, on large inputs | Met in [14 of 20](analysis.md), on a loaded machine, which flatters Halocline. The others are at 0.9x to 1.8x |
| The same on small inputs | Met in 3 of 20. Committing a job and reading its result take about 25 ms |

## Halving the CPU

| Target | State |
|---|---|
| On one machine, twice as fast as 0.3.0, and within 1.5 limits | Missed, as below. The limit was not measured there |
| Half the CPU with nothing streamed | Missed. It is unchanged |
| With parity | [Six changes](cpu.md) save an estimated tenth, which the totals' noise hides |
| Twice tuned Dask's speed | Met only by the cummax. It is 1.4x, 0.8x, 2.9x and 0.7x on `wide`, and 1.6x, 0.9x, 2.7x and 1.0x on `lab` |

These are medians of three in turn, as 0.3.0 → the later build, on two quiet VMs. The second one's times were erratic, for both builds.

| Seconds | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|
| 12 cold nodes on `bare`, 46c8f009 | 2.32 → 1.76 | 2.84 → 1.93 | 1.33 → 1.51 | 2.97 → 2.25 |
| The same, ff5b5b9e | 2.34 → 1.82 | 4.37 → 1.84 | 1.35 → 1.38 | 3.29 → 2.25 |
| Its CPU seconds a GiB | 3.6 → 7.1 | 3.2 → 6.5 | 2.0 → 4.6 | 8.3 → 11.1 |
| Five cold nodes, `lab`, 46c8f009 | 1.57 → 1.59 | 2.46 → 2.47 | 1.15 → 0.98 | 2.21 → 2.66 |
| Five warm nodes, `wide`, 46c8f009 | 1.24 → 2.23 | 1.91 → 2.32 | 0.34 → 0.58 | 1.79 → 2.20 |
| The same, ff5b5b9e | 1.30 → 1.64 | 4.35 → 2.53 | 0.35 → 0.74 | 3.09 → 2.31 |

The likely cause of the warm loss is that shared reading leaves each node only a third of a brick in its cache, so it goes on sharing. That was not confirmed.

The first version also took turns on five nodes, each job being the first on a new `lab` array, with a sample checked. Time ran out after two rounds of three.

| Seconds | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|
| d5ac753 | 3.66 5.85 | 7.51 7.71 | 3.49 3.34 | 5.31 8.72 |
| 0.3.0 | 1.93 2.05 | 2.72 3.15 | 1.44 1.13 | 3.20 2.79 |
| a9d48a93 | 1.75 2.12 | 2.72 3.24 | 1.17 1.34 | 2.69 2.97 |

## The last checks

| Target | State |
|---|---|
| An independent check of the promises | [Done at ff5b5b9e](final-check.md): no wrong cell or loss in 9,922 commits, 18,022 reads and 135 faults. **Mixed plans on odd shapes passed `--memory`,** with 649 MiB where 612 are allowed |
| The same with power cuts, on 12 machines | [Passed](real-machines.md#power-cuts), with the project's own history check |
| Every operation is timed on untuned shapes, and the worst gap fixed | **Partly.** [31 operations on 14 shapes](wide.md) were timed, through Python only. The worst gap, a stride along one long series, is not fixed |
| Needless code is deleted | Little was found: one function and three dependencies. Seven files were split |
| The manual is short and true | It was rewritten, and followed from a clone, a wheel and a git URL. It is **hardly shorter,** at 50,000 words |
| The fixtures of every release open | Met |

## New stored formats

[The journal](records.md#the-formats-that-040-adds) names each one's fixture. Reservations and pins have only golden records.

| Format | Commit |
|---|---|
| Catalog 3; its packed shards; its stripes; their tripled places; trusted checks | cd78f21; 5ea2bb7; f3f931d; d38b453; d92f6b6 |
| Reservations; pins and revivals | f7ec091; 2813d78 |
| Rows of parity; hashes of stored tiles; rims; compressed totals | 0124207; 2b68222; 88022a0; 1eb0c47 |
| A disk's label; seals and lineages | dc4cdbd; 86458f6 |
| Backups, format 1 | 2813d78 |
| An archive's key; saved plans, and their last new steps | a07c3ad; 22902cc, 41647a2 |

## The manual's figures for 0.4.0

Unless stated, these are from one VM with 32 AMD EPYC cores, 125 GiB and one disk.

### Against the disks' limit

A job's **limit** is the time that the nodes' disks need to read one stored copy of the source and to write 1.25 stored copies of the output.
The three nodes that compute a brick share one reading of it. One writes the output, and the other two fold it into [parity](../docs/protection.md).

[The rig](../benchmarks/README.md#the-rig) ran 12 nodes, each with two threads, a disk of 40 MB/s and a link of 40 MB/s. The source is the `ocean` field in float32,
with 256 times, 50 depths and 192 x 320 cells: 3.1 GB, or 1.5 GB a stored copy. Each run had a new cluster, and read its source cold.

```sh
cd benchmarks
python -m rig ../target/release/halocline
```

| Job | Seconds, in three runs | Limit | Times the limit | 0.3.0's seconds | Sources read | Sources sent | Outputs written |
|---|---|---|---|---|---|---|---|
| `cumsum` | 8.2 7.8 7.9 | 6.28 | **1.26** | 19.2 19.4 18.7 | 1.0 | 2.0 | 1.46 |
| `ffill` | 8.1 8.2 8.1 | 7.20 | **1.12** | 20.5 20.5 20.9 | 1.0 | 2.0 | 1.46 |
| `cummax` | 6.4 6.6 6.3 | 3.62 | **1.76** | 11.9 11.6 11.9 | 1.5 | 1.5 | 3.0 |
| `smooth` | 10.1 10.1 10.0 | 7.00 | **1.45** | 40.1 39.4 40.9 | 1.2 | 2.6 | 1.46 |

These runs are of commit 26f8e2b1, and 0.3.0's were made on another VM of the same kind. The single figures are medians. In each run an eighth of the output was compared with the reference, and was exact.
A running maximum's output is so small that it keeps three copies, and the links set its time.
Sending the source costs CPU. The scans took 8 to 10 CPU seconds a GiB, where 0.3.0 took 3 to 6. The smoothing took 13 to 15 in both.

Other links, shapes and faults, and small jobs beside large ones, have rougher figures above. Run one rig at a time, since all its nodes share the machine's real disk.

### On separate machines

Each node had a one-core VM, a disk capped at 20 MiB/s each way, a link of 40 MB/s, and 250 MiB of the `ocean` field. The runs are cold ones of `halocline bench`.
Part of each job's last output was compared with the reference, and was exact.

| Median seconds of three runs | `cumsum` | `ffill` | `cummax` | `smooth` |
|---|---|---|---|---|
| 12 machines, at ff5b5b9e | 8.7 | 9.4 | 8.3 | 11.3 |
| 100 machines, at a9d48a93 | 10.3 | 9.9 | 9.9 | 13.1 |

The VMs' processors differ by up to a factor of two, and a job waits for its slowest node. On 499 machines, an earlier build took 1.5 to 1.7 times as long as on 12.

### On one machine, at full speed

With one fast disk, cores are nearly the limit, so sharing the reading gains little and about doubles a cold job's CPU. **Some jobs on a source that was read lately are slower than in 0.3.0.**

Five nodes with default settings had the machine to themselves. Commit ff5b5b9e took turns with 0.3.0 at `benchmarks/everyday.py`, which checks every cell.
The source is 3.3 GB in 200,000 chunks. The longest runs were probably held up by the VM's disk.

| Cold, in seconds | `cumsum` | `ffill` | `cummax` | `smooth` |
|---|---|---|---|---|
| 0.4.0 | 1.4 1.7 1.6 | 2.1 2.3 6.3 | 0.9 1.0 1.5 | 2.3 2.3 8.9 |
| 0.3.0 | 1.5 1.6 1.8 | 5.9 3.9 2.7 | 1.6 1.7 1.2 | 9.1 4.6 2.4 |

| Medians of three | 0.4.0 | 0.3.0 |
|---|---|---|
| A mean over time, of a source that was read lately | 308 ms | 184 ms |
| A small job | 13.4 ms | 12.2 ms |
| A small read | 2.9 ms | 2.8 ms |
| Importing 512 daily NetCDF files (2.1 GB of cells) | 1.3 s | 1.3 s |
| Appending a day to 11,000 (1.4 GB) | 505 ms | 502 ms |
| Rerunning a cumsum after that | 276 ms | 254 ms |

### Five nodes against Dask

[Tuned Dask](../benchmarks/README.md#against-dask) took its turn in the same runs, on the same cells, with Blosc's lz4, and with shards for `lab`. Each side had read its source beforehand.
Dask computes once and syncs one copy. Halocline computes three times and syncs three.

| Median seconds of three | `cumsum` | `ffill` | `cummax` | `smooth` |
|---|---|---|---|---|
| `wide` (4.3 GB): Halocline | 1.64 | 2.53 | 0.74 | 2.31 |
| `wide`: Dask | 2.32 | 2.06 | 2.13 | 1.56 |
| `lab` (3.3 GB): Halocline | 1.06 | 1.68 | 0.41 | 1.47 |
| `lab`: Dask | 1.67 | 1.59 | 1.11 | 1.41 |
