# The targets of 0.6.0, on one machine

Most figures in this release's other pages were taken once, under heavy load. Here release builds took turns with 7232c914, which is release 0.5.0, on the same cells.
**Every run is listed,** unless a figure is called a median or a range. A sample of each answer was checked unless stated, and none was wrong. [The last table](where-the-time-goes.md#the-last-table) has the rows for many machines.

| Machine | What it was | What disturbed it |
|---|---|---|
| A | Ten virtual cores of an EPYC with AVX-512, for one or two rigs at a time | The other 22 cores had a load of 50 to 130, and shared the disk and the memory |
| B | 32 virtual cores of an EPYC with AVX2, with nothing else to do | Its disk moves 2.5 GB/s at first, and is far slower in long runs. Its host took some of the cores' time |

Each build has its own default for `--memory`. On the rig that is 512 MiB for 7232c914, and 2 GiB now.
One job failed: an anomaly by 7232c914, on A, whose client found that no node answered. The cause was not traced, and that turn's anomaly and quantile are missing.

## The scheduler

The rig was `flash --nodes 24 --disk 20`. Cumsums ran on A, with a build between 39699547 and 37609017 that also had a trial, since dropped, of a longer wait before a stripe is dissolved.
The other rows ran on B at 2a61ed34, four rigs at a time. Figures are seconds, and then the ratio of their median to that of equal, healthy nodes.

| Row | 7232c914 | Now | Target | Met |
|---|---|---|---|---|
| Equal nodes, cumsum | 20.8 20.7 20.2 | 21.7 20.8 21.0, with no substitute | No slower, and under 1% moves | Within 2%, and nothing moved |
| Equal nodes, smoothing | 44.0 46.0 | 44.3 42.9 | No slower | Yes |
| `--uneven`, cumsum | 33.9 34.9 35.1: 1.7 | 37.9 33.3 37.8: 1.8 | 1.2 | **No, and 8% slower** |
| `--uneven`, smoothing | 62.5 61.2: 1.4 | 55.3 **87.7**: 1.3 and 2.0 | 1.2 | **No** |
| `--uneven --deal-every 3` | 23.7 21.6: 1.1 | 26.2 24.3: 1.2 | 1.25 | Yes, but **11% slower** |
| Short of cores: `bare --running 0.03`, equal | 20.6 20.2 23.2 | 14.0 11.6 8.7 | | |
| The same with `--uneven` | 12.9 22.5 19.8 | 11.3 **26.5** 9.0 | 1.25 | Not shown. The runs scatter threefold |
| `--fault kill-two --fault-after 5` | 46.8 47.3: 2.3 | 37.5 43.6: 1.9 | 1.3 | **No** |
| Twelve nodes on `even` at 5 MB/s, with parity | 40.1 36.7 | 34.4 34.1 | | |
| The same with `--fault restart-all` | 124 138: 3.4 | 65 68: 1.9 | 1.4 | **No** |

- **Relief is bound by the links.** A shard takes [6 to 12 s of one](scheduler.md#the-rig), in a job of 21. Uneven nodes got 21 to 32 substitutes, and the job read 3.9 sources, where 7232c914 read 3.4.
- **Changing speeds now move work, to no gain.** They got 17 and 22 substitutes, where 7232c914 named none, and read 3.5 sources against 2.9.
- The smoothing of 87.7 s read 6.6 sources and sent 2.0, where the other read 4.0 and sent 1.25. It was not traced.
- **Restarts** read 2.7 to 2.9 sources, where a healthy job reads 1.03. [A keeper takes up only whole rows](restarts-in-stripes.md#what-stands-in-the-way). A further turn on A, at c0a830c6, took 127 s against 77.

## The data path

CPU is in seconds a GiB, on B, from `python -m rig OLD NEW --setting bare --second-job --job-flags "--protect copies"`. The first two turns are of c0a830c6, and the third of 2a61ed34.

| Row | 7232c914 | Now | Ratio of medians | Target | Met |
|---|---|---|---|---|---|
| Copies: cumsum | 7.3 6.6 8.1 | 4.6 4.3 3.1 | 0.60 | 0.45 | **No** |
| ffill | 6.7 6.3 6.8 | 4.3 3.2 4.6 | 0.65 | 0.45 | **No** |
| cummax | 6.1 5.4 5.6 | 3.7 3.1 3.2 | 0.57 | 0.45 | **No** |
| smooth | 11.3 11.5 10.6 | 7.7 8.5 7.7 | 0.68 | 0.45 | **No** |
| Parity: cumsum | 7.6 7.2 7.2 | 6.0 5.3 4.8 | 0.74 | 0.55 | **No** |
| ffill | 7.8 6.3 6.1 | 5.8 5.2 4.9 | 0.83 | 0.55 | **No** |
| cummax | 6.0 5.4 5.8 | 4.9 4.6 4.9 | 0.85 | 0.55 | **No** |
| smooth | 11.2 10.8 11.3 | 9.1 8.2 8.2 | 0.73 | 0.55 | **No** |

The codec, the kernel and the hashes are [half of each vote](large-servers.md#what-stands-between-the-data-path-and-its-targets), and each sent byte passes through TLS, TCP and a message thread twice.
Those runs' seconds mostly show B's disk, and scatter by up to three times. Still, two jobs with copies were slower in all three turns. A cummax took 2.7, 2.4 and 2.4 s against 1.3, 2.0 and 1.9, and a smoothing 11.3, 11.1 and 10.6 against 6.7, 5.4 and 9.7.
The new build always went second, which may have cost it. All three turns came before debcefe5, which [loads such bricks earlier](large-servers.md#on-the-twelve-machines).

The next rows are also of B, at c0a830c6 and b0094273. Four figures are for cumsum, ffill, cummax and smooth.

| Row | 7232c914 | Now | Target | Met |
|---|---|---|---|---|
| A cumsum's throughput for each thread at 32, over that at 2. Only the runs with 32 were checked | 41% | 35% | 80% | **No** |
| Speed over tuned Dask on a memory disk, as medians of nine runs | 2.6, 2.8, 4.9, 1.3 | 3.5, 3.2, 5.7, 1.4 | 5, 5, 6, 3 | **No** |
| The same on a real disk, as medians of three | 1.0, 1.0, 4.8, 0.8 | 1.4, 0.7, 6.6, 0.8 | 1 | **Two of four** |
| The same with one copy | | 4.9, 3.0, 13.6, 2.3 | | |
| Cached jobs on `lab`, median seconds of three | 0.51, 0.52, 0.32, 0.59 | 0.38, 0.40, 0.26, 0.46 | No slower | Yes |
| A cached mean, in one turn | 343 ms | 205 ms | To regain 0.3.0's 184 ms, of an earlier sitting | Nearly |
| A small job; a small read. Medians of 100, in one turn | 13.1; 2.8 ms | 15.1; 3.2 ms | No slower | **No** |
| The lab day's small jobs alone, p50 in ms, on a real disk | 43 42 39 | 47 45 43 | No slower | **No** |
| Beside a cumsum, p95 | 217 358 209 | **968** 266 **463** | No slower | **No** |
| The same on a memory disk | 213 414 | 158 168 | No slower | Yes |
| Peak MiB with `--memory 512MiB`, at 2a61ed34: `long` quantile; eight reductions; `deep smooth50`. One run each | 505; 531; 447 | 514; 570; 439 | 512, and the program's 100 | Yes, but [not with 128 MiB or less](ledger.md#resident-memory) |

- The node is faster at every count of threads. [Three factors](large-servers.md#what-stands-between-the-data-path-and-its-targets) make its 35%. A cipher by itself kept 74% and 81% on that machine.
- On a memory disk, Halocline's three votes used 3.0 to 3.3 CPU seconds a GiB for a cumsum, which is 0.4 s of all 32 cores, in a job of 0.47. On the real disk the writing is the limit: with one copy, the fill and the smoothing are three to four times as fast.
- Two turns were disturbed, with the cores waiting 329 s for their host, and are left out above. In one the new build took 0.88, 0.85, 0.48 and 1.09 s beside Dask, just after the old one had taken 0.62, 0.57, 0.34 and 0.68. In the other its cumsum took 1.2 to 1.9 s with 16 and 32 threads.
- **Neither slowing of small jobs was traced.**
- With 512 MiB, that quantile took 37.5 s and the eight reductions 53.6, beside three other rigs. So part of their gain below comes from the larger default, and the quantile is then slower than in 7232c914.

These are seconds on A, with twelve nodes at 20 MB/s and half of the rig's usual array. The target is no loss.

| | 7232c914 | c0a830c6 | 37609017, and 7232c914 in turn with it | Met |
|---|---|---|---|---|
| `even`: cumsum | 9.0 9.0 8.4 | 8.1 9.1 8.0 | | Yes |
| ffill | 8.5 9.2 8.8 | 8.4 8.5 8.8 | | Yes |
| cummax | 7.3 6.9 6.8 | 8.3 7.4 7.7 | 7.2 8.0 7.4, against 7.7 7.8 7.1 | Yes, in the end |
| smooth | 13.0 10.7 10.2 | 13.0 10.7 11.1 | | Yes |
| `half`: cumsum | 14.4 13.9 13.6 | 15.5 15.0 15.3 | 15.3 15.2 14.4, against 14.4 14.2 14.1 | **No, by 7%** |
| ffill | 15.8 15.7 16.3 | 16.5 16.2 16.2 | | Within 3% |
| cummax | 9.4 9.0 8.6 | 9.3 9.0 9.5 | | Within 3% |
| smooth | 17.9 17.5 17.1 | 20.8 18.9 21.2 | 19.8 19.4 18.5, against 17.1 17.7 16.9 | **No, by 13%** |
| `thin`: cumsum | 16.6 16.4 16.5 | 16.9 16.8 16.7 | | Within 2% |
| ffill | 19.0 17.8 17.9 | 18.6 18.7 18.3 | | Within 4% |
| cummax | 10.7 10.5 10.5 | 10.6 10.7 10.6 | | Yes |
| smooth | 22.5 23.0 22.1 | 23.8 23.8 23.4 | 24.0 22.3, against 22.1 21.8 | **No, by 5%** |

Outputs with copies share less of their reading than they did. On `half` a cumsum read 1.83 sources against 1.52. [Two causes](large-servers.md#sharing-on-slow-disks) were mended before the last column, whose smoothing on `half` still read 2.4 against 1.8.
On B, 2a61ed34 lacked those mends, and a smoothing on `half` took 20.6 and 31.6 s against 17.5 and 22.4.

## Stencils and windows

These are disks' limits on `even` at 20 MB/s, on A at c0a830c6. Fifty passes ran once, on 16 cores of B at b0094273. Bytes are medians, in stored sources, for the new build.
`deep` and `long` have half of their presets' cells, and `full` has `--brick-bytes 64MiB`.

| Row | 7232c914 | Now | Target | Met | Read; sent |
|---|---|---|---|---|---|
| `deep smooth2` | 2.5 2.5 2.5 | 1.8 2.0 1.8 | 1.6 | **No** | 1.65; 2.4 |
| `full smooth3` | 3.0 3.3 3.2 | 1.6 1.8 1.8 | 1.7 | In one run | 1.7; 2.5 |
| `deep smooth10` | 8.0 8.3 8.0 | 1.9 2.7 2.3 | 2 | In one run | 1.7; 2.5 |
| `maps smooth10` | 2.3 2.5 2.5 | 2.4 2.5 2.5 | 1.6 | **No** | 2.2; 3.3 |
| `deep smooth50` | 49 | 2.4 | 4 | Yes | 1.7; 2.4 |
| `maps smooth50` | 9.7 | 2.9 | 2.5 | **No** | 2.6; 3.6 |
| `maps box11` | 3.3 3.9 4.0 | 3.1 3.9 3.4 | 1.8 | **No** | 3.2; 4.7 |
| `long rolling365` | 3.2 3.4 3.1 | 2.4 2.6 2.5 | 1.8 | **No** | 2.2; 3.4 |
| A smoothing of an output with parity | 3.1 3.2 3.2 | 2.0 2.2 2.1 | 1.8 | **No** | 1.25; 2.9 |
| A smoothing over a cumsum, on `flash` with 24 nodes, from the first table's two machines | 2.2 | 2.1 | 1.3 | **No** | 3.3; 0.8 |
| A mean of 30 years over one of a week, in CPU, on B at 2a61ed34 | Refused on `decades` | 2.1 2.0 | 2 | About | 2.7; 4.2 |
| Across a fold, over periodic edges, in median CPU on B: one pass; ten; a Laplacian | Not offered | 1.0; 1.0; **1.3** | 1.1 | Two of three | |
| Across faces | Not offered | **1.2**; **1.8**; 1.0 | 1.1 | One of three | |

- A limit is about 2 sources through the disks, and the links are as fast. So the jobs on `maps` and `long` need 1.6 to 2.3 limits for their links alone. [A map's margin is a whole tile](wide-halos.md#planning-by-the-links), and [three replicas read for a boundary](wide-halos.md#what-to-do-next).
- The moved jobs on `deep` and `full` read 1.65 sources and write 1.45 outputs, which is 1.4 limits. Ten passes also used about 55 CPU seconds, on ten cores that two rigs shared.
- [One pass on slow links](wide-halos.md#one-pass-on-slow-links) waits for halos.
- The rows for seams ran beside three other benchmarks, and single runs differed by up to twice. Their answers were not compared. [An earlier sitting](seams.md#speed) found only ten passes across faces too slow.

## Everyday jobs

The rig and the builds are the same. `years` is 7,305 days of 180 x 320 with `--brick-bytes 4MiB`, whose columns are whole. Those of `long` are scattered.

| Row | 7232c914 | Now | Target | Met | Read; sent |
|---|---|---|---|---|---|
| `maps coarsen10` | 18.5 17.9 22.3 | 3.8 3.8 3.7 | 2 | **No** | 1.8; 2.2 |
| `maps interp` | 16.8 16.0 16.9 | 4.4 4.0 4.4 | 2 | **No** | 2.0; 2.6 |
| `years threshold` | 20.0 17.9 19.9 | 4.9 3.8 4.4 | 3 | **No** | 2.1; 1.6 |
| `years climatology` | 4.5 4.3 5.3 | 2.4 2.4 3.0 | 2 | **No** | 1.8; 1.5 |
| `long climatology` | 6.7 6.5 6.7 | 5.6 5.4 6.1 | 2 | **No** | 2.2; 3.3 |
| `years anomaly` | 3.7 3.5 | 2.6 2.7 | 2 | **No** | 3.5; 3.8 |
| `long anomaly` | 4.5 4.5 4.7 | 4.9 4.1 4.4 | 2 | **No** | 4.1; 5.2 |
| `years quantile` | 4.0 4.0 | 2.2 2.3 | 2 | **No** | 1.8; 1.2 |
| `long quantile` | 6.9 7.2 7.3 | 7.2 6.6 6.8 | 2 | **No** | 2.1; 2.4 |
| `long to-series` | 7.0 7.4 7.6 | 2.2 2.2 2.2 | 3 | Yes | 2.4; 3.4 |
| `maps area-mean` | 3.5 3.4 3.4 | 2.2 2.1 2.2 | 2 | **No** | 1.7; 1.4 |
| `deep area-mean` | 5.3 5.2 5.5 | 3.2 2.8 3.4 | 2 | **No** | 1.85; 1.7 |
| `deep eight` | 24 22 26 | 10.5 10.9 14.7 | 4 | **No** | 8.3; 6.7 |
| One day of `deep`, seconds | 3.4 3.0 4.1 | 2.7 2.8 3.2 | Five times as fast | **No** | 271 MB; 368 |
| One day of `maps` | 3.7 3.6 3.8 | 2.8 3.0 3.3 | Five times as fast | **No** | 317 MB; 445 |
| `hot-region` with copies, median ms | 164 119 240 | 189 111 208 | | | |
| The same with parity | 1,449 292 1,936 | 142 119 142 | 1.5 times copies | Yes | |
| `patch-readers` with copies, seconds | 15 16 24 | 0.34 0.54 0.91 | Ten times as fast | Yes | |
| The same with parity | 32 35 23 | 0.45 1.07 0.50 | Ten times as fast | Yes | |
| `nights` with parity, once on B. MB read by a cumsum at 1,500 days; at 6,000 | 68; 157 | 5.4; 5.6 | No growth | Yes | |
| The same for a smoothing, and a fixed baseline | 74; 167, and 68; 157 | 4.4; 4.7, and 5.4; 4.7 | No growth | Yes | |
| The same for monthly means | 177; 703 | 72; 129 | No growth | Not shown | |

The reductions write little, so a limit is about one source, and they can take no fewer limits than they read or send. [Three votes put the floor](everyday-jobs.md#what-three-votes-allow) at 1.5, or at 2.25 where cells must move.
[The other obstacles](everyday-jobs.md#what-stands-in-the-way) are uneven links, a second reading for an anomaly, and jobs that drift apart. One day is held by [its tiles](hot-cells.md#one-day).
Monthly means read [their last slab or two](revised-rows.md#what-still-grows), whose size depends on the date.

`benchmarks/analysis.py` timed twelve operations beside Dask, on eight cores of B. Eleven were 2.2 to 23 times as fast, by medians, and points were 1.75 times. The aim was 2. The run then stopped, since its shape did not suit `coarsen`.
[An earlier run](everyday-jobs.md#beside-dask) has the others.

## Users' functions

7232c914 has none. These ran on eight cores of B at b0094273, beside three other benchmarks, and every answer matched. Ratios for jobs are of the medians of three runs.

| Row | Now | Target | Met |
|---|---|---|---|
| One voter's CPU over numba's, as a geometric mean | 1.59 1.56 1.50. The worst is the heat index, at 5.3 to 5.5 | 1.5 | **Nearly** |
| Speed with one copy over Dask with numba: a parcel's energies; a drought index | 2.5; **1.3** | 2 | One of two |
| Over Dask with plain Python | 79 | 20 | Yes |
| Over Dask with NumPy or SciPy: a return level; a Butterworth filter; a precipitation index; Spearman's correlation; a spectrum | 1.07; **0.70**; **0.53**; **0.49**; **0.19** | None | |
| CPU of three votes over Dask's: a bootstrap | 0.4 | 3 | Yes |
| A Gram matrix of 730; of 3,650 | 2.4; **3.2** | 3 | One of two |

**Functions that call NumPy or SciPy are mostly slower than on Dask,** with 1.3 to 7 times its CPU. Those five had not been timed before, and were not profiled.
Dask's CPU for the products was 2 to 9 times what [a quieter sitting](running-functions.md#whole-jobs) had found, so the last two rows flatter us. Against that sitting they would be about 3.5, 5.5 and 7.
The obstacles are [the interpreter's loads and stores](running-functions.md#speed), [a recurrence's few columns](running-functions.md#a-second-look), and [three votes of a product](matrix-products.md#speed).
[Another check](analysts-check.md) found the other two targets met: 48 of 54 published functions ran, and seven of the nine workflows.

## Not measured

- Jobs of a minute or more on fast disks, and the share of a job in which a node's bottleneck is busy.
- Throughput for each real core. Neither machine says how many it has.
- Smoothing with changing speeds or short of cores.
- Trends, the threshold on `long`, eight identical jobs, and the sizes that used to be refused, which [ran once](long-lists.md#the-sizes-run-once).
- Anything after 37609017, and most rows after c0a830c6.
