# A yardstick that jobs cannot beat

**Problem.** A lab's nodes hold far more than their memory, so its jobs read from disk, and its array has 50 levels. `halocline bench` timed
thin arrays in the page cache, and compared them with a *floor*: the time to read the source and write three uncompressed copies. A cumsum
writes a quarter of those bytes, so on disks held to 200 MiB/s jobs took 0.1 to 0.45 of the floor. Tuning against that would reward the wrong things.

## Cold runs

| Option | Verdict |
|---|---|
| `drop_caches` | It needs root on every node, and empties everybody's cache |
| A source larger than memory | It takes minutes and a large disk, and cannot be part of a test |
| A flag that makes a job read directly | It would time a path that users' jobs do not take when their source fits in memory |
| **Each node calls `fadvise(DONTNEED)` on the source's files** | Chosen. Stored files are synced, so all their pages can go, and the job then runs as any other does |

The call is only advice, and tmpfs ignores it. So each node reports its process's bytes read from disk (`getrusage`) before and after the job,
and the benchmark fails below 90% of one stored copy. The rule asks for one copy and not three, so that it will hold for a design that reads the
source once. The report gives the exact number, which is 3.01 for today's scans.

`bench day` does not evict. Its large job runs back to back beside small ones, whose cached data would be dropped each time.

## The limit

The limit is the time that the nodes' disks need to read one stored copy of the source while they write 1.25 stored copies of the job's output, synced.
The quarter is the parity that would survive two losses. It depends on the output's size, so it is measured after each job's first run.

Each node reads an equal part of the real files and writes incompressible bytes, with four direct reads and four direct writes of 4 MiB under way.
The scratch files are unlinked as soon as they are open, so nothing is left to clear after a crash or a cancelled call. On disks held to 300 and
50 MiB/s, reading 19.3 GiB on 12 nodes should take 5.5 and 32.9 s. The test took 5.41 and 32.85 s.

**A wrong guess.** The first version took the slowest node's time, as the floor had. On capped disks that makes no difference. On uncapped VMs one is always slow:

| Seconds, uncapped | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|
| The slowest node | 1.56 | 2.07 | 0.88 | 1.87 |
| The median node | 1.00 | 1.66 | 0.52 | 1.41 |
| **The harmonic mean** | 1.02 | 1.57 | 0.53 | 1.40 |

The harmonic mean is the time that the same disks would take if quick ones did more of the work, which a design is free to arrange. The slowest
node's time flattered every job by 1.3 to 1.7 times. Where nodes share one disk, those that finish first pull the mean down, so there the limit is too strict.

## A second kind of data

The first generator makes kelvin, with the same land at every depth and time. A format could be tuned to all of that and lose on real data.
The `ocean` field is in Celsius, so its values span many exponents and change sign. It has a sea floor, and ice that hides whole columns and moves with the season.
It has no random gaps, so a forward fill crosses long runs. These are stored sizes, as shares of float32:

| Field | Shape | Present | Source | Bits a value | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|---|---|---|---|
| OSTIA, kelvin | 54 x 18 x 432 | 74% | 0.400 | 17.4 | 0.344 | 0.400 | 0.080 | 0.393 |
| A1B air, kelvin | 240 x 37 x 49 | 100% | 0.562 | 18.0 | 0.471 | 0.562 | 0.080 | 0.546 |
| ORCA, Celsius | 5 x 149 x 182 | 62% | 0.453 | 23.5 | 0.559 | 0.453 | 0.302 | 0.446 |
| COADS, Celsius | 3 x 90 x 180 | 59% | 0.485 | 26.4 | 0.632 | 0.485 | 0.337 | 0.485 |
| `simple` | 5 x 149 x 182 | 66% | 0.400 | 19.3 | 0.544 | 0.408 | 0.219 | 0.385 |
| `ocean` | | 74% | 0.582 | 25.0 | 0.582 | 0.582 | 0.302 | 0.559 |
| `simple` | 730 x 10 x 96 x 192 | 66% | 0.391 | 18.9 | 0.297 | 0.389 | 0.031 | 0.372 |
| `ocean` | | 65% | 0.522 | 25.5 | 0.370 | 0.523 | 0.037 | 0.497 |
| `simple` | `deep` | | 0.398 | | 0.241 | 0.397 | 0.022 | 0.379 |
| `ocean` | | | 0.483 | | 0.306 | 0.486 | 0.025 | 0.459 |

The ocean's bits a value lie between those of the two real fields in Celsius, and its `deep` source is as large as theirs. Its cumsum is still smaller
than theirs, but most of that gap is the length of the series: a total's exponent grows with time, and at five steps even `simple` takes 0.544.
The real files are all short, so nothing here shows what a real cumsum of 2,048 steps stores. The ocean's noise is also independent from cell to cell, which real fields' is not.

## Comparing with a build that lacks these calls

`benchmarks/versus.py` evicts the files and reads `/proc` from outside, in the same way for every build, and takes the builds in turn on the same machines.
The newer build measures the limit. The two methods agree. On disks held to 300 MiB/s, the script on 1aea7a8 and `bench` on 5a7bc1b gave 17.75 and
17.70 s for a cumsum, 3.01 copies read for both, and 1,868 and 1,994 ms of CPU a GiB. The script's own start of the command adds 30 to 80 ms.

## The baseline: 1aea7a8

Twelve VMs with two AMD EPYC cores and 8 GiB each, and the `deep` preset with the `simple` field: 48.4 GiB, or 19.3 GiB a stored copy.
Every run was cold, and 0.4% to 0.6% of each output's cells were compared with the reference and were exact. The slow setting ran on another twelve VMs.
A disk's cap applies to reading and writing apart. The VMs' host may cache their disks, which the uncapped rates suggest.

| MB/s of the median node (and the slowest) | Reads | Writes | Network |
|---|---|---|---|
| Uncapped | 3,668 (2,282) | 2,248 (1,496) | 168 (143) |
| 300 MiB/s | 329 (325) | 328 (323) | 173 (125) |
| 50 MiB/s | 53 (52) | 53 (53) | 157 (91) |

| Disks | Job | Seconds, in order | Limit | Median, in limits | Copies read | CPU ms a GiB |
|---|---|---|---|---|---|---|
| Uncapped | cumsum | 7.60 6.73 6.02 | 1.02 | 6.6 | 3.01 | 2,247 1,798 1,713 |
| | ffill | 7.18 6.78 6.31 | 1.57 | 4.3 | 3.01 | 1,610 1,655 1,609 |
| | cummax | 4.49 4.71 4.72 | 0.53 | 8.9 | 3.01 | 1,270 1,278 1,331 |
| | smooth | 18.47 18.42 17.30 | 1.40 | 13.2 | 7.71 7.86 7.28 | 4,641 4,531 4,416 |
| 300 MiB/s | cumsum | 17.85 17.68 17.75 | 5.41 | 3.3 | 3.01 | 1,941 1,848 1,868 |
| | ffill | 17.83 17.94 17.86 | 6.73 | 2.7 | 3.01 | 1,794 1,743 1,740 |
| | cummax | 17.58 17.60 17.76 | 5.39 | 3.3 | 3.01 | 1,498 1,497 1,520 |
| | smooth | 30.09 30.64 29.81 | 6.44 | 4.7 | 5.15 5.26 5.15 | 4,033 4,057 3,953 |
| 50 MiB/s | cumsum | 105.98 106.16 106.28 | 32.85 | 3.2 | 3.01 | 2,712 2,350 2,310 |
| | ffill | 107.41 107.21 107.11 | 40.93 | 2.6 | 3.02 | 2,273 2,249 2,343 |
| | cummax | 106.12 106.11 105.83 | 32.84 | 3.2 | 3.02 | 2,042 2,017 1,958 |
| | smooth | 287.53 282.81 | 39.03 | 7.3 | 8.51 8.38 | 7,764 7,377 |

On every setting the four jobs wrote 35.9, 58.0, 3.4 and 55.0 GiB. The scans sent about 1 MB or less, and smoothing 6.4 GiB.
At 300 MiB/s, with five small jobs a second, their p95 was 246 ms alone, and 225, 244 and 249 ms beside three cumsums, which took 17.2, 16.1 and 16.2 s.
That run used the old `bench`, which does not evict.

On capped disks the median node takes just the time to read its part of three copies, and the slowest about 8% more. No tuning can help the scans there.
Smoothing reads each copy 1.7 to 2.8 times, and at 50 MiB/s it hedged 8,308 and 8,183 calls with no fault.

## The same VMs at 5a7bc1b

These are uncapped. The `simple` runs alternated with the baseline's, and the `ocean` runs are `halocline bench --preset deep --field ocean --seed 7`.

| Job | `simple`, seconds | CPU ms a GiB | `ocean`, seconds | CPU ms a GiB | Copies read |
|---|---|---|---|---|---|
| cumsum | 7.31 7.21 7.40 | 2,145 1,790 1,733 | 8.27 7.46 7.29 | 1,859 1,735 1,732 | 3.01 |
| ffill | 7.14 7.28 6.48 | 1,631 1,641 1,594 | 7.55 6.46 8.07 | 1,640 1,604 1,721 | 3.01 |
| cummax | 4.80 4.72 4.51 | 1,327 1,284 1,330 | 5.18 6.44 6.91 | 1,335 1,363 1,318 | 3.01 |
| smooth | 19.52 18.38 17.75 | 4,635 4,356 4,587 | 25.42 28.22 24.32 | 5,657 5,843 5,630 | 8.4 to 8.5 |

The two builds' medians differ by up to 9% in time and 4% in CPU, which is within the spread of one build's runs. So a small cost shows sooner in CPU than in seconds.
