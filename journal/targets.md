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
| Old bugs stay fixed | [146 of 149 scripts pass](regressions.md). Two fail on refusals that are meant, and one gives no verdict on 0.3.0 either |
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

## Reading the source once

The column for `even` is the median of three runs of one rig at ccbb45d8, with tests running beside it for about half the time. [The manual](../docs/performance.md) has the seconds and the checks.
Those runs were **not in turn** with 0.3.0, whose figures are older. The other columns are single runs of earlier builds, on a heavily loaded machine. Targets are in brackets.

| Job | 0.3.0 on `even` | `thin` | `half` | `even` | `fat` |
|---|---|---|---|---|---|
| cumsum | 3.2 (20.8 19.4 20.2 s) | 2.50 (2.6) | 2.17 (2.2) | **1.82** (1.9), met | Not measured (1.9) |
| ffill | 3.0 (22.4 21.9 21.4 s) | 2.50 (2.6) | Not measured (2.2) | **1.90** (2.0), met | Not measured (2.0) |
| cummax | 3.2 (11.5 11.5 11.4 s) | 2.77, 2.83 (2.8) | 2.63 (2.4) | **1.83** (1.8), missed | 1.31 (1.3) |
| smooth | 5.9 (42.3 41.0 40.0 s) | 3.17 (2.9) | 2.53 (2.4) | **2.18** (2.1), missed | 2.08 (2.1) |
| mean | 6.5 (20.8 22.1 20.9 s) | | | **2.43** (as cummax), missed | |

**With four rigs at once, the new scans were slower than the old.** That was the only timing in turn: 0.3.0 and 4493c740, three times, on a separate machine with nothing else on it.
The new build ran one setting in each rig and kept all four busy for longer, so the loads were not equal. Many rigs met a limit of 230 s, and no smoothing or mean on `even` finished.
The likely cause is the one real disk, but that was not measured. The verdicts of slowness made it worse: healthy jobs named up to 49 substitutes and hedged up to 309 calls. **Look into that first.**

| Seconds on `even`, among four rigs | cumsum | ffill | cummax | smooth | mean |
|---|---|---|---|---|---|
| 0.3.0 | 30.4 22.1 19.1 | 31.0 22.8 21.7 | 11.6 11.9 11.4 | 48.9 40.9 41.1 | 29.8 22.4 21.7 |
| 4493c740 | 21.2 26.5 27.6 | 45.9 31.5 32.8 | 19.5 20.0 | | |

A cumsum on the rig now takes 7.7 to 9.7 CPU seconds a GiB. In its two quieter runs above, 0.3.0 took 5.3 and 5.7.

| Target | State |
|---|---|
| The long axis, a scan along longitude and a chain come within 20% of those | In [single runs](loaded-bricks.md) on `even`, with answers unchecked, the long cumsum took 1.80 and longitude 2.40, which misses. The chain took 2.49 to 2.57, against 2.52 |
| The multiples hold at four times the size | **Missed.** With four times the bytes on each of five nodes, cummax took 4.96 and 2.57, with seven substitutes in the second |
| They hold on 30 nodes | A cumsum took 2.04, in one run |
| Cached jobs, small jobs and one-core nodes lose at most 5% | Not shown. At f35846e, three times in turn with 542b0b4 on twelve one-thread nodes, a cold `lab` cumsum went from 1.70 1.67 1.81 s to 1.87 2.02 2.46, and a tiny job from 27 25 26 ms to 30 26 30. The third pair was disturbed. A later mend is untimed |
| Rims add at most 12% to an array's disk | Met: [5.4%](rims.md). Quotas are not charged for them |
| One way to read a disk, with a bounded cache | Partly. The page cache was kept, so a second job on a new array is partly cold |

## Parity

It is [built from submit to repair](parity.md), and switched off. These are pairs of runs on a loaded machine.

| Target | State |
|---|---|
| cumsum: 1.3 on `even`, 1.2 on `fat` | Missed: 1.55 and 1.55; 1.33 and 1.22 with 1 GiB of memory |
| ffill: 1.25 and 1.2 | Missed: 1.47 and 1.41; 1.24 and 1.23 with 1 GiB |
| At most 1.45 copies of disk | Met: 1.44 |
| Smoothing, striped sources, two nodes killed, `thin`, `half` and the price | Not measured |
| It passes all that three copies pass | No. Rot that changes no cell passes the scrub but breaks a parity. There is no reuse by keepers, independent decoder or `--protect` |

## Sick machines and overload

Most of these are single runs, at a quarter of the size, on a loaded machine. See [slow nodes](slow-nodes.md) and [the queue](queue.md).

| Target | State |
|---|---|
| A slow disk or slow cores: 1.3x | Missed. A cumsum takes 1.3 to 1.65x, a mean 1.5x or more, and a smoothing 1.2x. With slow cores, 1.4x |
| A stalled disk: 1.4x | A cumsum takes 1.25 to 1.46x, a smoothing 1.33x, and a mean 1.2 to 1.9x |
| No substitutes and under 1% hedges, with no fault | Met in the simulator. **Missed** on a busy machine, as above |
| Small jobs' p95 beside whole jobs: 1.5x | Missed: 62 ms alone, 97 and 155 beside one, and 142 beside four. At a load of 250, 979 and 535 |
| Their p99 at a stall or a pause: 0.5 s | 0.19 to 0.42 s, but 3.8 and 9.1 s for a pause beside two rigs and a build |
| Their p99 as the leader is lost: 0.8 s | Met if it is killed: 0.33 and 0.26 s. If it is paused, 2.26 and 0.65 s, before clients could hedge |
| A crowd gets 90% of the peak | Not shown: 97% and 76% |
| Half the CPU for a small job | Missed. It is unchanged, at about 53 ms |
| Four jobs on one source take 80% of their time in turn | Missed: 29.1 s against 28.1 |
| A night costs the same for 1,000 days as for 16,000 | Met in time: 0.19 and 0.21 s to append, and 0.17 and 0.22 s to rerun. The bytes sent still grow |

## A thousand servers

| Target | State |
|---|---|
| 1,000 nodes start reading in one second | No error or election in the simulator, with the catalog's calls only |
| The leader has at most 100 connections | [32 in the simulator](relays.md), with no jobs. A cold start still opens one from each node, and the queue's calls pass the relays by |
| It uses 20% of a core | Missed: 16%, 22% and 21%, with only 150 processes. Their median read rose from 6 ms to between 17 and 30 |
| A year's catalog fits | About 12 GB in place of 36, by arithmetic |
| Several disks, wide repair, backups, the model of 788 TB and real machines | Not begun |

## An analyst's work

| Target | State |
|---|---|
| 25 of 30 calculations run on the cluster | [24](analysis.md), by their implementer's judgement. Fourteen are recipes on small made-up data, and the earlier ten were not run again |
| Heat waves by percentile, and a tested page of recipes | Met |
| Twice Dask's speed, cold | Timed only warm, under load. Met for quantiles, fits, masks, `sigma0`, `interp` and `transpose`. Missed for regions, `log`, `exp`, `coarsen`, points, and most small inputs |
| Regridding by weights, `var` and `weighted` in one pass, the missing scans, and Datasets | Not begun |

## Halving the CPU

Four changes to the transport [gained nothing](cpu.md), and were removed.
