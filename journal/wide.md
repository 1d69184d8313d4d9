# Shapes that nobody tuned for

**Problem.** Every figure so far was a scan along time, or one smoothing pass, of float32 in one layout. The aim was that
no ordinary shape is more than 3x slower a byte than the best. `benchmarks/survey.py` times the rest.

**The aim is missed as worded.** 51 of 79 jobs are more than 3x slower than the fastest, which is a `cummax` that
writes almost nothing. Like for like it mostly holds on one machine: over the float32 shapes and axes, the slowest
`cumsum` is 3.0x from the fastest (3.8x before), `cummax` 2.4x (3.1x) and one smoothing pass 1.5x (1.7x). That leaves out
`missing=propagate` and float64 output, which write other amounts.

## What stays slow

| Case | Behind | Why |
|---|---|---|
| `cumsum` along depth, on separate machines | 16x a scan along time | Bricks were about 8 levels thick, so a total or carry was a quarter of its brick. [Since fixed](brick-shape.md#depth) | Bricks that held every level would need no exchange, but would send more in every scan along time and every smoothing. That was not tried |
| 16 smoothing passes | 2x to 3x one pass | It is 16 times the arithmetic, and a tile's halo adds 64% |
| Smoothing 8- and 16-bit integers | 2.4x to 2.7x float32; [5x to 11x before](#a-second-round) | A byte holds two to four times as many cells. After the first pass, means are no longer stored as integers |
| One long series | 2.5x to 5x a grid, on one core | A single column cannot fill a vector |
| Transfers | up to 8x the fastest `read()` | Imports write three copies and exports sync their files. A deflated 200 MB chunk is inflated by one thread |
| A Zarr URL whose chunks are thin | 2x to 4x | Each chunk decodes whole tiles for a slice of them |

## What changed

**A tile is packed along the axis where its cells are most alike** (a452356). On one disk, time follows the bytes written,
and a scan along any axis but the first compressed badly. Sixteen samples now choose the axis. Scans along lat and lon
went from 570-860 MB/s to 1,090-1,660 on grids with time first, and time-last scans gained half. Where a core is the
limit, the transposition costs about what the smaller writes save.

**Smoothing reads straight from the tiles** (e64989f), narrows each pass, and has an AVX-512 loop for float32 that passes
over land. On six one-core machines, seven alternated runs each took 5.6 s of user CPU against 6.6 s, and a median of
1.98 s against 2.11 s. The survey's own runs there show no gain. In a profile of two nodes, the kernel's copy out of the page
cache took as long as decoding and smoothing together, and the job waited for its slowest node (3.3 s, with a median of 2.0).

**Fewer copies in and out** (f2f621e). For 512 MiB, importing a contiguous NetCDF file took 5.3 s of the client's CPU
against 11.2 s once rows were read whole only up to 2 KiB. An export took 2.7 s against 5.4 s, mostly from keeping 16 parts
in flight and not 32. Aligning Python's reads to round indices, and a vectorised unshuffle, are within the noise.

**A lane's memory is reused** (b36c14a). Zeroing it was a seventh of the CPU of a scan along depth; the job gained 6% on one core.

## A second round

Five nodes on one 32-core machine that was busy with other work, `--mib 512`, medians of five, with the commits taking turns.
Before is 7358046. After has the [second codec](compression.md#the-second-version), the [faster mean](kernels.md#smoothing),
and [means of integers stored as their sums](packed.md#means-of-integers), among other work. Only the large changes are beyond the noise.

| MB/s | cumsum time | cummax time | smooth | 16 passes |
|---|---|---|---|---|
| plain | 1399 → 2166 | 4637 → 6016 | 1367 → 1561 | 579 → 833 |
| time last | 1219 → 1803 | 2175 → 2272 | | |
| one series | 1470 → 1081 | | | |
| int8 | 762 → 709 | 1457 → 1270 | 122 → 654 | |
| int16 | 1305 → 1472 | 4660 → 4654 | 271 → 580 | |
| int32 | | | 346 → 1358 | |
| float64 | | | 797 → 642 | |

For one operation, int8 is still 3.1x from the best `cumsum` and 4.7x from the best `cummax`. The codec works in 32-bit
words, so it takes as long over a cell of one byte as of four.

## On one core

One node with `--threads 1 --copies 1`, `--mib 256`, medians of three, at 7c28190, on a busy machine. The best job was int64 `cummax`, at 4,622 MB/s.
Of the jobs on float32, six were more than 3x slower than that.

| Job | Times slower | Since |
|---|---|---|
| One series: cumsum, cummax, ffill | 6.7, 6.1, 3.9 | The kernel was 70% of it, and [is now faster](kernels.md#a-second-round). In three alternating runs, cumsum went from 767-808 MB/s to 1,058-1,123, and cummax from 654-824 to 1,330-1,597. ffill did not change. All are still about 3x to 4x |
| 16 smoothing passes | 10.5 | |
| 50 levels: cumsum along depth, smooth | 3.4, 3.1 | |
| bool and int8: cumsum, cummax, smooth | 5.6 to 6.6, 3.3 to 4.0, 10 to 11 | For each cell, they take 0.7 to 1.4 times as long as float32. Sums and means write 8 bytes for each that they read |
| int16 and int32: cumsum, smooth | 3.5 to 3.6, 4.4 to 7.4 | |
| int64: smooth | 3.5 | |

## What failed

Best of many runs on a busy 32-core machine, in GB/s on one core.

| Try | Result |
|---|---|
| Skipping all-blank groups in the codec | 17.7 → 18.2 to encode and 21.2 → 22.0 to decode: not worth a branch |
| Smoothing with aligned rows, no bounds checks, integer weights or fused adds | Each within 5% of 8.2. Even without the division it gave 8.8 |
| Transposing whole cache lines at a time, with AVX2 or as 16 x 16 squares with AVX-512 | `cumsum` on the last axis stayed at 8.7, and encoding it went from 9.2 to 4.2 and 8.6 |
| One series in runs of 64, with vectors around the chain of additions | `cumsum` 1.8 → 2.9, but `ffill` 4.1 → 3.2, and half the speed with short chunks |

## Five nodes on one machine

One 8-core AMD EPYC VM with AVX-512 and one disk, three copies. Before is 1419e86, and after is 645a41b with the changes of
f2f621e, which also has other work in it. Both clusters were up, and took turns case by case, the older first.

```sh
halocline up --nodes 5 --dir lab
HALOCLINE_CLUSTER=lab python benchmarks/survey.py --mib 512 --pause 0.1 --only PATTERN
```

Figures are MB/s of input, the median of three, so mostly with the source in the page cache. **The VM's host was busy: the
same code differed by up to 60% between runs, and `read()` by 3x.** Trust a column, not a cell. For instance, int32 `cummax`
seems slower below, but 15 runs each in the other order gave 3,264 → 3,627. Unsigned types ran only in an earlier survey,
where they matched the signed ones.

| Array | cumsum time | cummax time | smooth lat,lon | cumsum lat | cumsum lon |
|---|---|---|---|---|---|
| plain | 1704 → 2026 | 4228 → 3957 | 1580 → 951 | 690 → 1660 | 777 → 1425 |
| one step a chunk | 1549 → 1396 | 3282 → 3854 | 1458 → 1112 | 849 → 1086 | 859 → 1267 |
| 200 MB chunks | 1405 → 1573 | 3326 → 2948 | 1152 → 1474 | 711 → 1436 | 799 → 1655 |
| all of time a chunk | 1713 → 1404 | 3098 → 1980 | 1473 → 1390 | 704 → 1092 | 735 → 1110 |
| time last | 993 → 1501 | 1381 → 2197 | 1020 → 1159 | 1210 → 1011 | 599 → 1099 |
| 721 x 1441 | 1251 → 1056 | 3460 → 2938 | 919 → 1141 | 590 → 1433 | 568 → 1476 |
| odd chunks | 1084 → 1485 | 3411 → 2656 | 1173 → 1263 |  |  |
| coarse grid | 1966 → 1644 | 2997 → 2283 | 1385 → 1090 |  |  |
| 50 levels | 842 → 915 | 2899 → 2750 | 1166 → 1229 |  |  |
| stations | 2163 → 2140 | 2290 → 2398 |  |  |  |
| one map |  |  | 1191 → 962 | 1885 → 1771 | 1004 → 1798 |
| one series | 1155 → 1169 | 1849 → 1623 |  |  |  |
| float64 | 910 → 822 | 3144 → 3034 | 899 → 775 |  |  |
| bool | 995 → 744 | 1610 → 1102 | 499 → 512 |  |  |
| int8 | 685 → 662 | 1255 → 788 | 119 → 137 |  |  |
| int16 | 802 → 657 | 1858 → 1226 | 241 → 203 |  |  |
| int32 | 1367 → 1322 | 4025 → 2442 | 411 → 410 |  |  |
| int64 | 2525 → 2914 | 4059 → 4577 | 694 → 827 |  |  |

| Job | MB/s |
|---|---|
| plain: cummin time | 5730 → 3747 |
| plain: cumsum time missing=keep | 1824 → 1772 |
| plain: cumsum time missing=zero | 1135 → 1840 |
| plain: cumsum time missing=propagate | 2719 → 3193 |
| plain: cumsum time reverse=True | 1273 → 2377 |
| plain: cumsum time dtype=float64 | 930 → 1308 |
| plain: ffill time | 1183 → 1181 |
| plain: bfill time | 1396 → 1176 |
| plain: ffill time limit=3 | 1260 → 969 |
| plain: ffill lon | 729 → 1178 |
| plain: smooth time,lon | 1007 → 1298 |
| plain: smooth lat,lon passes=16 | 303 → 394 |
| 50 levels: cumsum depth | 793 → 803 |
| 50 levels: smooth depth,lat | 1076 → 1057 |
| one series: ffill time | 815 → 817 |

Transfers are of 256 MiB. `put()` and `read()` are Python's, the Zarr URL is plain HTTP on eight threads, and the rest is
the command line.

|  | plain | one step a chunk | all of time a chunk | 200 MB chunks | time last | 2 MiB, in ms |
|---|---|---|---|---|---|---|
| read() | 1128 → 1122 | 1845 → 1847 | 1564 → 861 | 1078 → 2437 | 1571 → 992 | 6 → 4 |
| read() one point, in ms | 2 → 2 | 2 → 2 | 6 → 6 | 3 → 4 | 2 → 3 | 2 → 1 |
| cumsum of one point, in ms | 10 → 8 | 9 → 9 | 30 → 39 | 10 → 10 | 15 → 19 | 11 → 8 |
| Zarr URL | 1707 → 1928 | 1031 → 902 | 648 → 477 | 1333 → 928 | 1752 → 1140 | 10 → 9 |
| put() | 761 → 791 | 793 → 786 | 635 → 623 | 658 → 730 | 631 → 715 | 41 → 21 |
| export | 754 → 958 | 645 → 796 | 396 → 427 | 534 → 351 | 671 → 871 | 49 → 31 |
| import Zarr | 747 → 709 | 697 → 595 | 516 → 553 | 646 → 533 | 831 → 608 | 68 → 37 |
| import NetCDF | 508 → 733 | 659 → 701 | 690 → 655 | 479 → 649 | 715 → 690 | 49 → 34 |
| import NetCDF, deflated | 508 → 498 | 636 → 499 | 396 → 392 | 179 → 302 | 665 → 643 | 41 → 37 |

## Six one-core machines

AMD EPYC VMs with AVX-512, one node each, and the same commits with `--mib 3072`. Their network runs through tunnels that use
the nodes' cores. The depth case was not finished on the later commit, whose exchange is the same.

| Job | MB/s |
|---|---|
| plain: cumsum time (two sets) | 2012, 2077 → 2117, 2045 |
| plain: smooth lat,lon (two sets) | 1502, 1497 → 1444, 1459 |
| plain: cummax time | 2902 → 3069 |
| plain: cumsum lat | 1541 → 1738 |
| plain: cumsum lon | 1311 → 1327 |
| time last: cumsum time | 1619 → 1518 |
| time last: cummax time | 1958 → 2272 |
| one step a chunk: cumsum time | 1535 → 1671 |
| one step a chunk: cumsum lon | 1318 → 1323 |
| 200 MB chunks: cumsum time | 2189 → 2235 |
| 200 MB chunks: cumsum lon | 1358 → 1395 |
| 50 levels: cumsum time | 1783 → not run |
| 50 levels: cumsum depth | 115 → not run |

## Every operation on awkward shapes

`benchmarks/shapes.py` ran 31 operations along each axis of 14 arrays of eight million noisy cells, on one node with one copy, at b2ca3127.
It compared some whole lines of each answer with xarray, NumPy or Bottleneck, and found none wrong. Nothing was made faster as a result.

Figures are the node's nanoseconds of CPU for a cell, for 0.3.0 and then b2ca3127. **Each is one run on an overloaded machine, and the builds did not take turns.**
A `put` of one size took from 8 to 52, so only large gaps mean anything.

| Array, and axis | cummax | std | Rolling mean of 3 | Wide rolling max | median | Stride of 10 |
|---|---|---|---|---|---|---|
| 123 x 180 x 360, time | 3 → 3 | 13 → 4 | 4 → 4 | 5 → 6 | 13 | 2 |
| The same in chunks of 2 x 3 x 3, lat | 7 → 6 | 14 → 6 | 8 → 8 | 11 → 36 | 12 | 2 |
| Five dimensions, an axis of 5 | 10 → 9 | 21 → 8 | 10 → 9 | 12 → 9 | 24 | 2 |
| One series | 7 → 8 | 12 → 9 | 14 → 15 | 23 → 16 | 9 | 103 |
| 2,666 x 1,000 x 3, the second | 13 → 20 | 13 → 9 | 12 → 18 | 23 → 102 | 17 | 6 |
| The same, the last | 8 → 16 | 29 → 64 | 9 → 14 | 12 → 12 | 36 | 7 |
| int8, time | 2 → 3 | 7 → 4 | 4 → 5 | 4 → 7 | 16 | 2 |

These are the leads that it leaves:

- A stride or a `take` along one long series costs 76 to 112, where a stride on a grid mostly costs 2 to 6.
- A window of half an axis other than time seemed slower than in 0.3.0, but that was noise. In three turns, each the best of three jobs, the two arrays took 56 to 86 and 43 to 59 ms with 0.3.0, and 49 to 69 and 38 to 59 with ff5b5b9e.
- `coarsen` of int8 costs up to 42, against 4 to 14 for float32.
- Along eight million cells, `interpolate_na`, `coarsen`, `integrate`, `differentiate`, `roll`, `pad`, `interp` and a reversal are refused for the plan's limit of 4 MiB.
