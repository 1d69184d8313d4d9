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

| Job | 0.3.0 on `even` | Now, by default | With [shared reading](shared-reading.md), which is off: `thin`; `even` | Target on `thin` / `half` / `even` / `fat` |
|---|---|---|---|---|
| cumsum | 3.2 (20.8 19.4 20.2 s) | 3.1 | 3.0; 2.1 | 2.6 / 2.2 / 1.9 / 1.9 |
| ffill | 3.0 (22.4 21.9 21.4 s) | 2.9 | 2.7; 2.1 | 2.6 / 2.2 / 2.0 / 2.0 |
| cummax | 3.2 (11.5 11.5 11.4 s) | 3.1 | 2.8; 2.3 | 2.8 / 2.4 / 1.8 / 1.3 |
| smooth | 5.9 (42.3 41.0 40.0 s) | 4.4 | 4.2; 3.5 | 2.9 / 2.4 / 2.1 / 2.1 |
| mean | 6.5 (20.8 22.1 20.9 s) | 3.3 | 3.2; 2.6 | No slower than cummax |

0.3.0 and 78c6a8e took turns three times, with three rigs on an otherwise quiet machine. [The manual](../docs/performance.md) has the new build's seconds.
The four jobs' targets are all **open**.

Small jobs have only one pair of runs, since the next had not ended after 520 s in all. Their p95 beside cumsums went from 1,811 to 908 ms, and alone from 555 to 729 ms.
One run of the new build on another machine gave 859 and 264 ms. Five more runs there, three of them of 0.3.0, were cut off by a limit of 240 s and gave no figures.

| Target | State |
|---|---|
| The long axis, a scan along longitude and a chain come within 20% of those | The long axis [reads three copies](readings.md) like the rest, and its cumsum took 2.9 and 3.0 limits in two runs. Longitude still reads 4.9 |
| A mean is no slower than a cummax | Met at the median: 10.6 s against 11.4 |
| The multiples hold at four times the size, and on 30 nodes | Not measured |
| Cached jobs, small jobs and one-core nodes lose at most 5% | Not shown, since the machine was too noisy |
| Rims add at most 12% to an array's disk | [Calculated](rims.md) at 6%, and not built |
| One way to read a disk, with a bounded cache | Not begun |

## Not begun

Parity, sick machines and overload, a thousand servers, the analyst's operations, and halving the CPU.
