# Halocline against Dask

The question was how much faster Halocline is than the best that Dask can do, on the same cells, with every output on
disk. The driver is in [`benchmarks/`](../benchmarks/README.md). All times are seconds, all runs are listed in order,
and ratios are of medians. Halocline's reuse is off. A sample of every answer was checked, on both sides.

## One machine

A 32-core VM (AMD EPYC, ext4 without a journal, on a virtual disk) that ran nothing else. Both sides start with the
source in the page cache, and Halocline imports Dask's store. Dask's time includes a `sync`. There were three sittings,
each on a fresh VM: A at `2de3b03`, B at `d8abd3f` and C at `76b5925`. Rows are from C unless marked.

```sh
python -m peer generate DATA SHAPE [--codec lz4] [--sharded]
python -m peer run DATA SHAPE FLAGS
./halocline.sh DATA/SHAPE-none.zarr "--nodes 1 --copies 1"    # or "--nodes 5"; each also with --no-compress
```

| Shape | System | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|---|
| wide | Dask `--codec lz4` | 2.77 2.69 2.63 | 2.44 2.22 2.36 | 2.49 2.56 2.64 | 2.57 1.89 1.55 |
| | the same (A) | 2.41 2.18 2.48 | | | 1.42 1.63 1.32 |
| | the same (B) | 2.86 3.06 3.10 | 2.67 2.75 2.71 | 2.86 2.90 2.75 | 1.74 1.90 1.68 |
| | Dask, uncompressed (B) | 3.09 2.86 2.74 | 2.92 2.86 3.11 | 3.23 3.35 3.51 | 2.16 2.08 1.88 |
| | Dask `--codec zstd` (A) | 3.17 3.37 3.39 | | | 2.93 2.94 3.14 |
| | Dask `--as-typed`, uncompressed (A) | 3.67 | 5.22 | 2.90 | 13.38 |
| | Halocline, one copy | 0.39 0.44 0.44 | 0.55 0.55 0.60 | 0.19 0.18 0.20 | 0.65 0.76 0.72 |
| | one copy, uncompressed | 1.20 1.42 1.20 | 1.37 1.42 1.42 | 1.23 1.28 1.20 | 1.52 1.38 1.42 |
| | three copies | 1.11 1.13 1.06 | 1.53 1.80 1.72 | 0.44 0.43 0.43 | 1.83 1.77 1.73 |
| | three copies, uncompressed | 20.54 4.07 3.87 | 3.83 3.87 4.15 | 4.00 3.97 3.78 | 3.77 4.02 4.10 |
| long | Dask `--workers 16 --threads 2 --flat --keep` (B) | 1.85 1.66 1.77 | 1.71 1.73 1.71 | 1.95 1.80 2.25 | 4.03 4.30 4.57 |
| | Dask `--sharded --codec lz4 --keep` (B) | 2.24 1.03 1.23 | 1.05 1.07 1.19 | 0.82 1.12 0.86 | 0.71 0.71 0.84 |
| | Halocline, one copy | 0.16 0.14 0.13 | 0.24 0.23 0.23 | 0.10 0.09 0.08 | 0.24 0.22 0.23 |
| | three copies | 0.30 0.30 0.33 | 0.59 0.62 0.58 | 0.17 0.17 0.16 | 0.63 0.61 0.62 |
| | three copies, uncompressed | 1.17 1.32 1.29 | 1.23 1.31 1.26 | 1.16 1.19 1.41 | 1.34 1.32 1.35 |
| lab | Dask `--workers 16 --threads 2 --keep` | 8.23 8.02 7.34 | 6.98 7.41 8.17 | 9.60 10.24 11.12 | 9.71 10.55 10.96 |
| | Dask `--sharded --codec lz4` | 1.78 1.69 1.80 | 1.81 2.00 2.19 | 1.70 1.54 1.56 | 1.67 1.66 1.58 |
| | Halocline, one copy | 0.30 0.33 0.30 | 0.56 0.56 0.53 | 0.17 0.17 0.20 | 0.56 0.65 0.62 |
| | one copy, uncompressed | 1.23 1.28 1.19 | 1.32 1.28 1.39 | 1.37 1.26 1.33 | 1.18 1.20 1.24 |
| | three copies | 0.83 0.82 0.82 | 1.55 1.43 1.60 | 0.38 0.38 0.38 | 1.48 1.51 1.42 |

How many times faster Halocline is, for cumsum, ffill, cummax and smooth. Dask always keeps one copy.

| Against | One copy | One copy, uncompressed | Three copies | Three copies, uncompressed |
|---|---|---|---|---|
| wide, lz4 | 6.1, 4.3, 13, 2.6 | 2.2, 1.7, 2.1, 1.3 | 2.4, 1.4, 6.0, 1.1 | 0.7, 0.6, 0.6, 0.5 |
| long, a file a chunk | 13, 7.4, 22, (19) | not measured | 5.9, 2.9, 11, (6.9) | 1.4, 1.4, 1.6, (3.2) |
| long, sharded | 8.8, 4.7, 9.6, 3.1 | not measured | 4.1, 1.8, 5.1, 1.1 | 1.0, 0.8, 0.7, 0.5 |
| lab, a file a chunk | 27, 13, 60, 17 | 6.5, 5.6, 7.7, 8.8 | 9.8, 4.8, 27, 7.1 | not measured |
| lab, sharded | 5.9, 3.6, 9.2, 2.7 | 1.4, 1.5, 1.2, 1.4 | 2.2, 1.3, 4.1, 1.1 | not measured |

- **Most of the gain is from writing fewer bytes.** On wide, a copy of the four outputs is 26%, 39%, 4% and 37% of the
  input. Uncompressed, Halocline writes 3 to 3.5 GB/s on wide, whatever the job and the number of copies.
- **The data is no easier for us.** Imported, wide takes 1,675,624,448 bytes; from `generate`, 1,675,091,968 (A). Zarr
  takes 2,021 MiB with lz4 and 2,115 MiB with zstd.
- **zstd was the wrong guess for Dask's best.** Blosc's lz4 with a shuffle is faster and smaller. Sharding makes Dask
  about five times faster on lab, so the sharded rows are the hard comparison.
- **Nodes and memory hardly matter** (A). A warm cumsum on wide took 0.44 on one node, 0.41 with `--memory 8GiB`, 0.40
  on four nodes and 0.43 on eight. Five nodes with `--memory 4GiB` were slower than with the default, 2.58 against 1.08,
  while the host was short of CPU. The tables use the defaults.
- **A source that was just imported is not in the page cache**, because writes are direct. The first cumsum on wide
  then took 1.11 (A). `halocline.sh` now reads the files first.
- **The driver is about level with an independent script** that uses Dask's own `cumreduction` (A, uncompressed, ours
  first). Wide cumsum: 2.68-2.81 against 2.46-2.78. Wide smooth: 1.54-2.88 against 1.72-1.86. Long cumsum: 1.80-3.41
  against 2.61-3.18. Lab cumsum: 8.07-9.32 against 9.50-11.05.
- **Doubts.** Long's ratios compare two VMs, and Dask's wide times differ by up to 30% between VMs. Its smoothing of long,
  in brackets, spent 3.1 s in `sync` where the scans spent 0.5, so that ratio is too kind. On another VM the independent
  script did lab's cumsum in about 6. The run of 20.54 is unexplained. Two rows ran out of time, and "as typed" ran
  once, on wide alone.

## Separate machines

Twelve one-core VMs (AMD EPYC, 4 GiB), used by each system in turn, with 512 MiB of wide on each. Their network runs
through tunnels that use the same core, which costs Dask more, since it moves every byte. Halocline was built from the
working tree just after `ed754d7`, and generated its own source.

Dask kept its Zarr in SeaweedFS 4.18, with three copies (`-defaultReplication=002`) in 84 volumes made beforehand. Each
VM ran a volume server, an S3 gateway and a worker with three threads. The scheduler, the master and the filer had a
four-core VM besides. One `sync` on every VM ended each run.

```sh
python -m peer generate s3://BUCKET wide --time 1536 --codec lz4 --flat --scheduler tcp://HOST:8786 --workers 12
python -m peer run s3://BUCKET wide --codec lz4 --flat --scheduler tcp://HOST:8786 --workers 12
halocline bench --preset wide --mib-per-node 512 --no-floor
halocline bench day --preset wide --mib-per-node 512 --seed 7
```

| System | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|
| Dask, lz4 | 43.57 35.40 34.26 | 30.39 29.54 29.11 | not measured | not measured |
| Dask, zstd | 42.85 | | | 51.48 |
| Dask, uncompressed | 66.33 | | | |
| Halocline | 3.53 1.21 1.30 | 1.02 1.13 0.91 | 0.92 0.87 0.87 | 2.20 1.95 1.73 |
| Times faster | 27 | 29 | | 26, against one run |

Dask was not tuned to the end here. Only one thread count was tried, and two looks during its first job found the VMs
idle for about 40% of the time. Its runs were stopped by a time limit
before cummax and smoothing with lz4. Halocline was not run uncompressed.

Halocline's lab day, with 1,000 small jobs at 20 a second and no failures:

| | Alone | All together | Ratio |
|---|---|---|---|
| Small jobs' p50, p95 and p99, ms | 32, 58, 76 | 66, 166, 239 | 2.1, 2.9, 3.1 |
| Whole-array cumsum, mean | 1.50 | 1.81 | 1.21 |

Sharded lab did not finish in that sitting, which does not count against Dask: a bucket had been deleted under a stopped
run, and a volume server then ran out of file descriptors.

### A second sitting: every job, and the day

Ten such VMs, as twelve were not to be had, again with 512 MiB each, and Halocline at `0e68d2a`. SeaweedFS had 120 volumes.
The scheduler, the master, the filer and the driver shared an eleventh VM of one core, which was 71% idle at the one look
during a whole-array job. Halocline's floor on wide was 0.59.

```sh
dask="--codec lz4 --flat --scheduler tcp://HOST:8786 --workers 10"
python -m peer generate s3://BUCKET wide $dask --time 1280
python -m peer run s3://BUCKET wide $dask --runs 2 --check-times 96
python -m peer generate s3://BUCKET lab $dask --sharded --time 131200
python -m peer run s3://BUCKET lab $dask --sharded --runs 2 --check-times 2400
halocline bench --preset wide --mib-per-node 512 --direct-floor --seed 7 --keep wide
halocline bench --shape time=131200,depth=1,lat=64,lon=160 --chunks time=4,lat=32,lon=32 --no-floor --seed 7
```

| Shape | System | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|---|
| wide | Dask, 3 threads | 27.51 32.46 | 24.89 22.20 | 25.12 27.61 23.58 | 32.04 29.32 |
| | 3 threads, and 8 for `zarrs` | | | 30.35 | |
| | 8 threads, and 16 for `zarrs` | | | 27.61 | |
| | `--as-typed`, 3 threads | 83.23 | | | |
| | Halocline | 1.25 0.96 1.06 | 1.46 1.13 0.90 | 0.83 0.82 0.75 | 1.74 1.83 1.96 |
| | **Times faster** | 28 | 21 | 30 | 17 |
| lab, 328,000 chunks | Dask, sharded, 3 threads | 28.81 30.30 | 37.86 30.36 | 18.08 17.64 | 25.75 27.37 |
| | Halocline | 4.51 1.35 1.06 | 1.23 1.15 1.32 | 1.05 0.98 1.19 | 1.55 1.41 1.61 |
| | **Times faster** | 22 | 28 | 17 | 17 |

**Wrong guess.** We thought that more threads might double Dask's speed, since `zarrs` gets one thread on one core and waits
for the network in it (`RAYON_NUM_THREADS` sets how many). One run of each setting showed no gain. With 8 threads, three VMs were
fully busy and the others 19 to 65% idle. Every byte crosses the network, and the output three times.

The day is `halocline bench day --source wide --seed 7 --rate 10 --jobs 600 --save-schedule day.json`, replayed by
`python -m peer day` on a sharded wide with 8 threads, and 16 for `zarrs`. One run each, and no job failed.

| System | Small jobs alone: p50, p95, p99, ms | Beside cumsum | Mean cumsum alone, s | Beside |
|---|---|---|---|---|
| Halocline | 53, 90, 107 | 67, 186, 442 | 1.62 (median 1.34) | 1.59 (median 1.56) |
| Dask | 284, 570, 781 | 3,678, 7,041, 8,621 | 30.98 | 60.50 (one run) |
| Times lower | 5.4, 6.3, 7.3 | 55, 38, 20 | | |

**Doubts.** Dask had two runs of most jobs, and only the first three blocks of its scans were checked. The day had 600 small
jobs, and one setting of Dask. Lab was not run with a file a chunk, nor Halocline without compression. On an ordinary network,
which does not use the core, Dask would gain far more than Halocline.

## The lab day on one machine

A 32-core VM (AMD EPYC) that ran nothing else, at `ead0e20`, with one run of each row. Both systems played the same
schedule, each on a source that it generated. Halocline had 8 nodes on one disk, and synced three copies of every output.
Dask had 8 workers of 4 threads and one copy, and does not sync a small job. No job failed.

```sh
halocline up --nodes 8
halocline bench day --preset wide --rate 10 --jobs 600 --seed 7 --save-schedule day.json
python -m peer generate DATA wide --codec lz4 [--sharded]
python -m peer day DATA wide --codec lz4 [--sharded] --schedule day.json
```

| System | Small jobs alone: p50, p95, p99, ms | Beside cumsum | Mean cumsum alone, s | Beside |
|---|---|---|---|---|
| Halocline | 16, 26, 35 | 616, 1,156, 1,431 | 1.92 (median 1.46) | 1.95 |
| Dask, lz4 | 47, 143, 185 | 155, 490, 786 | 3.00 | 3.29 |
| Dask, lz4, sharded | 35, 64, 78 | 249, 540, 707 | 2.86 | 4.21 |

**Beside the whole-array job, Halocline's small jobs wait longer than Dask's here**: over twice as long at p95, and 45
times their own p95 alone. The cause was not measured. The shared disk is the suspect, as in
[small-jobs.md](small-jobs.md). Dask first played 60 jobs to warm up (p95 758 and 624 ms), and Halocline did not. The
host was short of CPU in the minutes after these runs, and its state during them is unknown.

## Whole calculations

The question was whether each of an analyst's lines is twice as fast as the best xarray on Dask. The driver is
`python -m peer.lines`, and each sitting was a fresh 32-core VM that ran nothing else.

**Tuning Dask.** Each cell is one run, after one that compiled the kernels. `32x1` is processes and threads, and `j` is `--join`. Stores use
Blosc's lz4 and `zarrs`, which won above and were not tried again. A series task is 10.5 MB at `j1`.

| Line | 32x1 j1 | 32x1 j2 | 16x2 j1 | 8x4 j2 | 16x1 j1 | `--way graph`, 16x2 j2 |
|---|---|---|---|---|---|---|
| anomaly-total | 1.96 | 1.90 | 2.08 | 2.01 | 2.47 | |
| heat-content | 2.22 | 2.11 | 2.28 | 2.09 | 2.71 | 3.86 |
| heating-weeks | 1.56 | 1.57 | 1.46 | 1.50 | 1.96 | 5.47 |
| heat-wave | 1.55 | 1.23 | 1.24 | 1.23 | 1.58 | |
| year-to-date | 1.62 | 1.43 | 1.57 | 1.47 | 1.87 | 1.66 |
| interpolate | 5.93 | 5.14 | 6.39 | 19.75 | 6.95 | 10.04 |
| smoothed | 2.81 | 2.43 | 2.50 | 2.32 | 2.62 | |
| fronts | 4.45 | 4.20 | 4.12 | 3.96 | 4.36 | 8.65 |
| cumsum | 1.66 | 1.45 | 1.49 | 1.41 | 1.92 | |
| copy | 1.49 | 1.45 | 1.46 | 1.29 | 1.76 | |

- **xarray inside each task beats xarray on Dask arrays**, by up to 3.5 times here. On a busy machine the graph, with 8 workers against 10, was five or six times
  slower for the two lines that group by day of year, so those were not tried on the quiet one.
- **Four lines are within 20% of a plain copy**, counting cumsum, so better kernels would not help them. Kernels written by hand
  would help interpolate and fronts, but that would no longer be xarray.
- **Threads hurt only interpolate**, for which xarray loops over series in Python.
- **The stores favour Dask.** It has the source twice, as whole series and as whole maps, and rechunking is not timed. Its recipes
  may leave land as zeros, and its running totals are in float32.

**Halocline's chunks** were tried at `9ce2d09`, two runs each, as lengths of time, latitude and longitude. The default is the first.

| Line | 32, 90, 180 | 512, 30, 180 | 3652, 6, 360 | 16, 360, 720 |
|---|---|---|---|---|
| anomaly-total | 2.41 2.52 | 1.75 2.05 | 2.63 2.83 | 2.39 2.81 |
| heat-wave | 2.36 2.41 | 1.15 1.31 | 1.97 2.06 | 2.60 2.67 |
| interpolate | 7.54 7.41 | 5.89 6.99 | 7.59 7.09 | 7.29 7.57 |
| fronts | 1.70 1.57 | 1.44 1.67 | 1.83 1.94 | 1.66 1.88 |

The first three lines lost to Dask. They kept only a few cores busy, because they waited for the memory budgets, and the heat wave read its
thresholds about 50 times. The engine had changed by `8958753`, and the chunks stayed as they were.

**A sitting at `b22183c`** gained 1.5, 2.7, 3.8, 2.5, 2.7, 4.6, 2.9 and 2.5 times on the eight lines. These are its first runs.
CPU is the machine's seconds a run.

| Line | First run: Dask, ours | CPU: Dask, ours | Dask 32x1, where 8x4 is published | Ours at `5fd97de`, on a host short of CPU |
|---|---|---|---|---|
| anomaly-total | 4.35, 1.00 | 28, 16 | | 1.20 1.24 1.38 |
| heat-content | 2.19, 0.76 | 33, 6 | | 0.97 0.97 0.90 |
| heating-weeks | 3.06, 0.45 | 30, 9 | 1.65 1.65 1.60 | 0.46 0.40 0.49 |
| heat-wave | 7.08, 0.54 | 31, 12 | | 0.57 0.58 0.54 |
| year-to-date | 1.64, 0.51 | 20, 7 | | 0.59 0.66 0.63 |
| interpolate | 6.63, 1.38 | 149, 20 | | 1.91 1.91 1.81 |
| smoothed | 2.93, 0.90 | 49, 14 | 2.67 2.79 2.57 | 0.98 1.17 1.11 |
| fronts | 4.26, 1.55 | 85, 31 | 4.45 4.50 4.51 | 2.32 2.16 1.73 |
| cumsum | 1.47, 0.71 | 19, 5 | | 0.66 0.62 0.71 |
| chain, ours only | 0.74 | 15 | | 1.16 1.19 1.31 |

**Doubts.** On the host that was short of CPU, the chain took 1.8 times one cumsum, and fronts gained only 1.8 times. A chain with a limit and
three passes took about twice one cumsum at `9ce2d09`. Dask's 32x1 runs waited 37 s for the host's cores, of 2,430 s that they used.
`--way typed` was not timed, nor were the lines with three copies or on separate machines.

**The last sitting** is in [the measured runs](runs.md#whole-calculations). The two commits took three turns each, and Dask ran in the second. First runs are in brackets.

| Line | 3fdb86b | its CPU s a run | e99a191 | its CPU | Dask 32x1 | CPU | Dask 8x4 | CPU |
|---|---|---|---|---|---|---|---|---|
| anomaly-total | (1.19) 1.27 1.28 1.35, (1.37) 1.46 1.44 1.53, (1.42) 1.52 1.51 1.33 | 17.0 16.8 15.7 | (1.11) 1.24 1.12 1.06, (1.21) 1.36 1.46 1.42, (1.16) 1.37 1.38 1.32 | 14.7 14.1 14.5 | (3.93) 1.86 1.85 1.87 | 28.6 |  |  |
| heat-content | (0.85) 0.94 0.88 0.95, (1.09) 1.07 1.10 1.04, (1.07) 1.08 1.09 1.04 | 6.5 5.9 5.9 | (0.74) 0.93 1.02 0.98, (1.13) 1.19 1.13 1.05, (1.10) 1.02 1.04 1.03 | 5.7 5.7 5.7 | (2.14) 2.15 2.23 2.16 | 33.1 | (2.78) 2.21 2.24 2.23 | 30.0 |
| heating-weeks | (0.45) 0.45 0.46 0.49, (0.52) 0.46 0.44 0.45, (0.51) 0.46 0.43 0.45 | 10.0 9.6 9.5 | (0.42) 0.45 0.42 0.41, (0.45) 0.42 0.38 0.40, (0.44) 0.40 0.40 0.39 | 9.3 8.6 8.8 |  |  | (2.25) 1.46 1.53 1.67 | 28.1 |
| heat-wave | (0.59) 0.56 0.56 0.54, (0.54) 0.56 0.56 0.53, (0.53) 0.57 0.54 0.57 | 12.3 12.1 12.7 | (0.52) 0.57 0.52 0.53, (0.52) 0.51 0.51 0.50, (0.56) 0.50 0.48 0.49 | 13.7 12.9 12.3 | (5.54) 1.35 1.27 1.27 | 29.3 |  |  |
| year-to-date | (0.49) 0.67 0.62 0.60, (0.58) 0.79 0.63 0.76, (0.59) 0.62 0.68 0.65 | 7.9 7.4 7.0 | (0.48) 0.68 0.71 0.70, (0.53) 0.67 0.70 0.69, (0.52) 0.75 0.71 0.71 | 7.2 7.6 7.5 | (1.44) 1.46 1.45 1.41 | 17.2 | (1.48) 1.49 1.44 1.47 | 15.0 |
| interpolate | (1.34) 1.42 1.49 1.47, (1.40) 1.37 1.48 1.52, (1.30) 1.37 1.56 1.50 | 20.8 21.0 20.6 | (0.72) 0.66 0.69 0.72, (0.73) 0.74 0.71 0.82, (0.69) 0.81 0.66 0.77 | 3.6 3.6 3.3 | (5.24) 5.21 5.26 5.33 | 132.3 |  |  |
| smoothed | (0.99) 0.93 0.88 0.87, (1.00) 1.09 0.96 1.02, (1.03) 0.92 0.94 0.94 | 14.4 14.2 13.7 | (0.99) 0.99 0.99 0.92, (0.97) 1.05 0.97 1.00, (0.98) 0.93 0.90 0.90 | 12.7 13.4 12.6 |  |  | (2.70) 2.34 2.31 2.32 | 47.2 |
| fronts | (1.52) 1.55 1.63 1.71, (1.76) 1.87 1.60 1.54, (1.64) 1.68 1.63 1.58 | 32.0 30.9 30.0 | (1.27) 1.42 1.41 1.16, (1.33) 1.38 1.41 1.51, (1.25) 1.31 1.35 1.30 | 15.7 16.3 15.7 |  |  | (4.01) 4.14 4.16 4.29 | 87.8 |
| cumsum | (0.62) 0.36 0.59 0.37, (0.36) 0.54 0.63 0.54, (0.34) 0.62 0.61 0.45 | 5.0 4.8 4.5 | (0.34) 0.40 0.38 0.55, (0.58) 0.40 0.41 0.63, (0.48) 0.48 0.48 0.49 | 4.5 4.8 4.3 | (1.43) 1.41 1.40 1.40 | 17.7 | (1.39) 1.36 1.35 1.32 | 15.4 |
| chain | (0.71) 0.65 0.71 0.70, (0.75) 0.73 0.77 0.75, (0.73) 0.76 0.69 0.70 | 15.8 15.9 14.9 | (0.72) 0.70 0.65 0.58, (0.74) 0.72 0.69 0.67, (0.70) 0.65 0.72 0.70 | 14.7 14.5 14.9 |  |  |  |  |
| copy |  |  |  |  | (1.30) 1.27 1.37 1.28 | 15.6 | (1.30) 1.32 1.37 1.28 | 14.6 |

## The four jobs again, at e99a191

One sitting, with Dask as 8 workers of 4 threads. Its `lab` row waited most for the host's cores, which may flatter us.

| Seconds | cumsum | ffill | cummax | smooth | Seconds waited for the host |
|---|---|---|---|---|---|
| wide, one copy | 0.38 0.39 0.40 | 0.54 0.56 0.61 | 0.18 0.19 0.20 | 0.73 0.67 0.63 | 0.53 |
| wide, Dask lz4 | 2.51 2.38 2.21 | 2.00 2.05 2.24 | 2.13 2.00 2.00 | 2.54 1.75 1.49 | 2.67 |
| wide, three copies | 0.88 0.99 0.98 | 1.57 1.65 1.64 | 0.37 0.37 0.36 | 1.70 1.59 1.71 | 0.98 |
| lab, one copy | 0.36 0.34 0.35 | 0.56 0.62 0.60 | 0.20 0.21 0.21 | 0.54 0.57 0.58 | 8.42 |
| lab, Dask sharded lz4 | 1.78 1.75 1.69 | 1.71 1.70 1.75 | 1.19 1.26 1.22 | 1.69 1.50 1.52 | 29.85 (of 300 CPU s) |
| lab, three copies | 0.70 0.78 0.71 | 1.39 1.46 1.40 | 0.31 0.33 0.31 | 1.40 1.31 1.40 | 3.52 |
