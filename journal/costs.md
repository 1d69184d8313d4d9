# What the correctness fixes of 0.3.0 cost

On one machine, an append takes 10 to 14 times as long as in 0.2.0, and the rerun after it 7 to 8 times. Small jobs and reads take 2 ms and 1 ms more,
and an import about a tenth more. The scans and the mean changed by less than their runs vary. A smoothing of `lab` was 5% and 15% slower in the two series.
The quorum of three then added about 30% to a mean, and 13% to an import.
**The arrays were too small to show what checking every value costs a large job**, as [the counts](#what-this-does-not-show) explain.

## Method

`python benchmarks/everyday.py FOLDER` ran on 0.2.0 (5352227) and on the new code in turn, old first, three times each and with no run to warm up.
Both were release builds, from `pip install .`. Each run made a new cluster of five nodes, with three copies and default settings, but for a folder to import from.
The machine was a VM with 32 AMD EPYC cores, 125 GiB and one virtual disk with ext4, under Linux 6.18. It ran nothing else, but its host had other tenants.
Each series had a VM of its own.

| Work | What is timed | What was checked |
|---|---|---|
| Four jobs | `halocline bench --preset lab`, cold: 3.3 GB in 200,000 chunks. The second series adds a smoothing of `wide`, 4.3 GB | Every cell, against the reference |
| Mean | The second of two means over time of `lab`, cached, with reuse off | Every cell, to a millionth of NumPy's |
| Import | The nodes read 512 cached NetCDF files of 720 x 1440 packed cells. The time includes starting the command | Every cell, against netCDF4's |
| Append, rerun | The medians of five nights, on 11,000 days of 128 x 256 (1.4 GB). The rerun is a cumsum | After the last night, every cell, against the input and a run without reuse |
| Small job, small read | The medians of 100 boxes of 30 x 1 x 30 x 30 cells of `lab`, one at a time. Each is read, and then has its cumsum made | Every cell, against a whole read, and to a millionth of NumPy's sums |

Every check passed. The tables list all runs, in order. CPU is that of all nodes together.

## The quorum of three, and the fixes beside it

This series holds 0e43945 against 0acafcc, which already had the costs below. Every value has two witnesses instead of one, so `cross_checks` doubled.
The cores waited under 3 s for the host in each run. A ratio is bold where the ranges do not overlap, and **none under 1 is a gain**.

| | 0acafcc | 0e43945 | New over old, by medians |
|---|---|---|---|
| cumsum, s | 1.448 1.475 1.554 | 1.429 1.535 1.595 | 1.04 |
| ffill, s | 1.752 2.159 2.223 | 2.169 2.255 2.438 | 1.04 |
| cummax, s | 0.9821 1.044 1.181 | 1.027 1.087 1.307 | 1.04 |
| smooth, s | 1.694 1.987 2.206 | 1.952 2.013 2.202 | 1.01 |
| smooth of `wide`, s | 5.651 2.726 3.374 | 2.708 2.609 3.775 | 0.80 |
| Mean, ms | 141.9 125.0 134.0 | 175.3 174.2 175.6 | **1.31** |
| Import, s | 1.453 0.9933 1.141 | 1.196 1.294 1.302 | 1.13 |
| Append, ms | 464.8 466.6 528.2 | 483.7 460.8 501.8 | 1.04 |
| Rerun, ms | 252.3 244.3 268.9 | 245.8 244.2 271.3 | 0.97 |
| Small job, ms | 12.62 10.92 12.27 | 11.78 11.12 13.36 | 0.96 |
| Small read, ms | 2.962 2.575 2.784 | 2.738 2.516 3.316 | 0.98 |
| cumsum, CPU s | 12.63 11.88 11.85 | 12.90 12.82 13.04 | **1.09** |
| ffill, CPU s | 9.871 9.831 9.379 | 10.39 10.58 10.75 | **1.08** |
| cummax, CPU s | 7.645 7.374 7.984 | 7.773 7.778 8.306 | 1.02 |
| smooth, CPU s | 10.80 10.08 10.52 | 10.53 10.37 10.47 | 1.00 |
| smooth of `wide`, CPU s | 14.76 14.40 16.12 | 14.94 14.93 17.05 | 1.01 |
| Mean, CPU s | 3.14 2.95 3.12 | 4.25 4.19 4.43 | **1.36** |
| Import, CPU s | 37.53 21.09 22.70 | 26.45 25.73 26.50 | 1.17 |

Some costs were seen only in single runs. The widest windows take 1.4 to 1.9 times as long, and a grouped reduction of one long column 1.5 times.
A newly stalled disk holds a job for up to 47 s.

## At ca6d86c

The host was busy during the first two runs of 0.2.0: the VM's cores waited 151 s and 15 s for it, against 0.7 s in the third, and 3 to 8 s in the new code's.
So the ratios here flatter the new code, and **none under 1 is a gain**. Against the third run alone, the smoothing of `wide` is 1.12 times as long.

| | 0.2.0 | New | New over old, by medians |
|---|---|---|---|
| cumsum, s | 2.53 1.66 1.70 | 1.46 1.63 1.67 | 0.96 |
| ffill, s | 3.10 2.29 2.66 | 2.15 2.37 2.70 | 0.89 |
| cummax, s | 1.46 1.07 1.10 | 1.13 1.17 1.20 | 1.06 |
| smooth, s | 5.81 2.21 2.26 | 2.23 2.37 2.54 | 1.05 |
| smooth of `wide`, s | 4.11 7.42 2.51 | 2.93 2.79 2.82 | 0.69 |
| Mean, ms | 134 206 126 | 135 129 145 | 1.01 |
| Import, s | 1.59 1.09 1.06 | 1.27 1.20 1.12 | 1.10 |
| Append, ms | 38.2 51.9 38.5 | 497 534 525 | **13.6** |
| Rerun, ms | 34.2 46.6 34.0 | 249 273 267 | **7.8** |
| Small job, ms | 9.19 10.98 9.39 | 11.07 11.66 12.66 | 1.24 |
| Small read, ms | 2.01 2.30 1.97 | 2.66 2.96 3.07 | 1.47 |
| cumsum, CPU s | 15.4 12.2 12.2 | 12.1 11.7 12.3 | 0.99 |
| ffill, CPU s | 12.9 9.89 9.82 | 9.91 9.86 9.84 | 1.00 |
| cummax, CPU s | 9.60 7.35 7.44 | 7.51 7.69 7.75 | 1.03 |
| smooth, CPU s | 10.7 10.7 10.0 | 10.6 10.6 10.8 | 0.99 |
| smooth of `wide`, CPU s | 18.0 14.5 13.7 | 14.7 14.4 14.7 | 1.01 |
| Mean, CPU s | 2.86 3.13 2.86 | 2.90 2.99 3.05 | 1.05 |
| Import, CPU s | 24.0 19.7 19.8 | 22.1 22.4 21.5 | 1.12 |

## At 6caf5bb

This is before every token was confirmed with the leader. The cores waited 7 s for the host in the new code's third run, and under 1 s in each other.

| | 0.2.0 | New | New over old, by medians |
|---|---|---|---|
| cumsum, s | 1.31 1.48 1.73 | 1.41 1.62 1.68 | 1.09 |
| ffill, s | 1.76 2.13 2.36 | 1.92 2.31 3.04 | 1.08 |
| cummax, s | 0.99 1.40 1.11 | 0.97 1.09 1.23 | 0.98 |
| smooth, s | 1.72 2.02 2.07 | 4.00 2.21 2.32 | 1.15 |
| Mean, ms | 129 121 130 | 115 125 153 | 0.97 |
| Import, s | 0.95 0.93 0.99 | 1.05 1.08 1.12 | 1.14 |
| Append, ms | 44.3 34.6 48.0 | 461 453 511 | **10.4** |
| Rerun, ms | 35.2 30.9 40.0 | 238 233 261 | **6.8** |
| Small job, ms | 9.51 8.38 9.78 | 8.84 9.15 11.88 | 0.96 |
| Small read, ms | 2.04 1.79 1.95 | 1.79 2.02 2.44 | 1.04 |
| cumsum, CPU s | 12.4 11.4 12.1 | 11.5 11.7 12.4 | 0.97 |
| ffill, CPU s | 9.71 8.85 9.34 | 9.04 9.67 10.8 | 1.04 |
| cummax, CPU s | 7.42 6.97 7.44 | 7.07 7.30 7.96 | 0.98 |
| smooth, CPU s | 10.2 9.58 9.75 | 9.48 9.38 11.0 | 0.97 |
| Mean, CPU s | 2.88 2.74 2.89 | 2.74 3.05 3.03 | 1.05 |
| Import, CPU s | 20.7 17.7 19.1 | 19.9 20.9 21.6 | 1.09 |

Nothing was found to explain the smoothing that took 4.00 s. It used no more CPU than the others, and 0.2.0 had such runs in the other series.

## Likely causes

These are **inferences** from the changes and the counts. No fix was timed alone.

| Cost | Likely cause |
|---|---|
| Appends and reruns | They [read every tile that they share](bugs/06-shared-tiles-unread.md) from the disk. That should grow with the array, where the old cost grew with the change |
| Imports | A witness [reads every cell again](bugs/02-sampled-checks.md), and every header |
| Small jobs and reads | Each request confirms its token with the leader. They were no slower in the series before that change. Each round trip will cost more on a real network |
| Smoothing | Unknown, if it is more than noise. `lab` has no halos, and `wide` had as many checks as before |

## What this does not show

0.2.0 checked each of a node's values until two of a kind had proved right, and then one in 32. At these sizes it therefore checked nearly everything already.
These are the witnesses' answers (`cross_checks`) in the series at ca6d86c:

| | 0.2.0 | New |
|---|---|---|
| Each scan | 145 | 145 |
| smooth of `lab`; of `wide` | 0; 64 | 0; 64 |
| Mean | 154 155 156 | 158 |
| Import | 464 413 446 | 512 |

The mean was expected to double its CPU time, and the first series showed no change. The counts were added to find out why.
On an array of many more bricks a node, expect the passes for reductions' totals, halos and imported cells to do up to twice the work that they did. That was not measured.
Nor were a real network, slow disks, several machines, many clients at once, or an idle cluster.
