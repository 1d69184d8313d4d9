# Importing an archive

## The shuffle

A daily file is one compressed map. A brick is about 1,024 steps of 128 × 128 cells, on three keepers. A map of
720 × 1440 is therefore wanted 216 times, and zlib can only inflate all of it.

| Option | Inflations of each map | What it costs | |
|---|---|---|---|
| Each keeper reads its own bricks | 216 | 24 minutes of CPU for 1,024 days, where one inflation takes 6.8 s | Arithmetic. [files.md](files.md) measured 17.2 s against 0.47 s without the three copies |
| One client reads, shelves and uploads | 1 | A compressed temporary copy, and every cell uncompressed through one machine. 3.0 s for 1,024 days | Built. Kept for files that only the client can see |
| Store the maps as bricks, then rearrange | 1 | A second stage that writes and syncs all again, and encodes each cell four times | Not built |
| Keepers hold a band of bricks open, and take maps in step | 1 | 5 MB for each open brick: 216 drafts in a band, and 119,000 for a 1 km grid. One slow node stops all | Not built |
| **One node reads a lot, and spools its tiles** | 1 | One unsynced write of a compressed copy. 1.8 s for 1,024 days | Built |

The way out is that a *tile* is short in time, 16 steps or so, though a brick is long. Sixteen maps are 63 MiB, and hold
whole tiles for every brick of their band. So a *lot* is the tiles that start in one box of whole stored chunks. The node
that a lot's number picks reads it when it is first asked, encodes each tile once in its stored form, and spools it.
Keepers pull their tiles in their own time, check them and append them. The bytes sent were 2.6 copies, which is three less
what a reader keeps itself.

A lot is a pure function of the plan, like a carry or a halo. So the usual fail-over covers a dead reader, the coordinator
treats an import as it does `generate`, and [a second try](second-tries.md) goes to the same nodes. The list
of files lies in the catalog beside the labels, and an order carries only its hashes. A brick's key hashes the state of
its own files, not the plan, so a replaced file costs one band, and a repeat reads no cells from the files. It takes
1.2 s for 1,024 days, since reused tiles are checked again; without that it took 0.08 s.

## Measurements

`benchmarks/archive.py FOLDER --days N` at 7dcd04e: eight nodes and the client on one quiet 32-core AMD EPYC machine, with one
disk. Each figure is the median of three runs, with their range, and each ratio is taken within a run. Headers are included, and
the files are in the page cache. 1,024 files are 0.77 GB, hold 4.25 GB of cells, and are stored as 0.69 GB a copy.

| Import | 480 days | 1,024 days | 4,800 days |
|---|---|---|---|
| Direct writes of three copies, s | 0.55 (0.44 to 0.57) | 1.05 (0.94 to 1.23) | 8.04 (7.29 to 8.91) |
| On the nodes, s | 0.88 (0.84 to 0.95) | 1.83 (1.65 to 1.93) | 7.59 (6.90 to 7.84) |
| Ratio | 1.67 (1.60 to 1.91) | 1.74 (1.57 to 1.76) | 0.95 (0.85 to 0.98) |
| By the client, s | 1.67 (1.57 to 1.77) | 2.98 (2.91 to 3.11) | 13.4 (12.4 to 13.9) |
| Ratio | 2.9 (2.9 to 4.0) | 3.0 (2.4 to 3.1) | 1.70 (1.50 to 1.73) |

The aim was 1.5. Only the largest import on the nodes meets it, and that is because the floor is slower there: the disk took 2 GB
at 2.0 GB/s, and 10 GB at 1.2 GB/s. The import keeps about one pace, and is bound by the cores: 40 s of CPU for 1,024 days,
of which zlib needs 5.9. A third is the async threads passing one small tile to a message, and a tenth
is the kernel clearing fresh pages. Asking for a lot's tiles together would cut the first, but would lay a brick's
file out across the order in which a scan reads it. The client's remaining cost is probably that it sends 4.25 GB of plain cells. Both have [since changed](#sending-tiles).

| Export of 1,024 days, 2.15 GB | Seconds | Times faster than the copy, and the write |
|---|---|---|
| On the nodes | 1.52 (1.42 to 1.55) | 5.5 and 3.5 |
| By the client | 2.33 (2.32 to 2.38) | 3.6 and 2.3 |
| Direct writes | 0.75 (0.72 to 0.81) | |
| zarr-python 3.1.6 copies the store, with 8 callers | 8.43 (7.47 to 8.91) | |
| It writes the store from memory, with 8 callers | 5.31 (5.23 to 5.34) | |

| Peak MiB, with `--only-import` | 48 days | 480 days | 4,800 days |
|---|---|---|---|
| The largest node, importing | 288 (269 to 298) | 423 (417 to 425) | 450 (442 to 472) |
| The largest node, once the client has imported too | 413 (386 to 431) | 644 (621 to 672) | 485 (483 to 486) |
| The client, importing | 546 (522 to 554) | 867 (817 to 869) | 1,208 (1,201 to 1,239) |

A small import ends before a node's budgets have filled; after that a tenfold input adds 6%. With `--memory 64MiB`, the largest of five
nodes had 150, 188 and 203 MiB for 10, 100 and 1,000 days, in single runs. The client is not shown to be level. Its parts in flight
are bounded, at 512 MiB, but its bricks are full only from 1,024 days. It peaked at 1,580 to 1,737 MiB in the runs of 1,024 days.

In single runs on a busy machine, 11,000 tiny files took 2.0 s by the client, 1.0 s on
five nodes from a folder, and 6.3 s from MinIO on loopback, most of it for headers.

## On separate machines

Twelve one-core VMs, 1,536 days; [the times](runs.md#archives) are 3.1 times what plain TCP needs for the same bytes between the same nodes.
One node, watched over four imports, used 3.7 s of CPU for each, and the rest of its machine 3.6 s, mostly for the tunnels. So the two costs add up, where a
real network would overlap them. Before a keeper asked for several tiles at once, the import made 102,000 calls and took 10.0 to 10.8 s; now it makes 38,000.

Copies of the files on each machine's own disk will not do for a shared folder. Their stamps differ, and the import stops with "it changed during the import".
The run mounted one disk image on every machine.

## The client's shelf

The client first took 6.7 s (6.1 to 8.9) for 1,024 days, and kept only about two cores busy. In a profile, 40% of its CPU was the
kernel clearing fresh pages, while it wrote 4 GB to one temporary file, one thread at a time. It also took every cell for 8
bytes, so only four bricks were in flight, and only four threads inflated.

5bb2949 stores the shelf's tiles with the cluster's own codec, packed, and spreads them over eight files. Eight bricks are in
flight, and each is read in four slabs. That took 3.1 s (3.0 to 3.2), in alternate runs with the old code. The changes were not
timed apart. The price is memory: the client had peaked at 444 to 724 MiB.

## Sending tiles

The client's memory grew because it held eight bricks of plain cells, and bricks reach 64 MiB only at 1,024 days. It now reads a slab
at a time, encodes the tiles, and sends those. The node checks each, and stores it as it came. That alone still peaked at 790 to 1,316 MiB, and at
367 if the allocator returned pages at once, which was far slower. The rest was about 15 MiB kept for each thread, and the runtime kept
adding threads. The encoder now has a fixed 24 at most. Keepers also ask a reader for up to 16 tiles at once, which saved CPU and no time.

Three alternating runs on a quiet 32-core VM, with eight nodes:

| | Before (e5c6f98) | After |
|---|---|---|
| 1,024 days by the client, s | 3.26 (3.06 to 3.67) | 2.54 (2.48 to 2.65) |
| On the nodes, s | 1.89 (1.87 to 2.08) | 1.90 (1.87 to 1.92) |
| Their CPU, s | 41.0 (40.8 to 44.0) | 34.8 (34.6 to 35.0) |
| Direct writes of three copies, s | 1.13 (1.05 to 1.15) | 1.28 (1.24 to 1.32) |
| The client's peak for 48 days, MiB | 541 (538 to 555) | 411 (401 to 417) |
| For 1,024 days | 1,125 (1,121 to 1,147) | 634 (632 to 660) |

The nodes' ratio fell to 1.5 only because the floor was slower in those runs. The client still encodes each cell twice, once for its shelf.

## Two phases

A timeline of the samples showed that an import of one band has two phases in turn: all the files are read, and then the disk is busy. So the
time above the floor is the first phase. Having the client read lots, as nodes do, would save its second encoding, which falls in the
second phase, and was not built.

- **The first phase kept only 4 to 7 of 16 cores busy for half its time.** With a filter of ours (the shuffle) before it, the HDF5 library drops its bound on
  deflate's output, and reserves 1,032 times each chunk's stored size. With the bound restored, 14 are busy.
- **libdeflate** (6ae69df) was no faster than zlib-rs: 2.2 s of CPU against 2.0. It was removed.
- **A part was written, synced, and then read back and decoded for each other keeper.** It is now checked on all the cores and held in
  memory while its keepers all copy it (3116ace). A node that is no keeper writes nothing.

`benchmarks/archive.py --only-import`, with eight nodes and the client on 16 cores, and other work on the same disk. Three alternating runs, with ratios taken within a run:

| | Before (3fdb86b) | After (e644d6a) |
|---|---|---|
| 1,024 days by the client, s | 2.67 (2.30 to 2.67) | 1.70 (1.52 to 1.73) |
| Ratio to the disk's floor | 2.0 (2.0 to 2.0) | 1.13 (1.11 to 1.41) |
| On the nodes, s | 1.89 (1.79 to 2.05) | 1.79 (1.65 to 2.20) |
| Ratio | 1.56 (1.34 to 1.64) | 1.46 (1.20 to 1.46) |
| 48 days by the client, ratio | 2.9 (2.8 to 4.6) | 2.8 (2.1 to 2.9) |
| On the nodes, ratio | 1.8 (1.7 to 2.1) | 1.9 (1.6 to 2.1) |
| The client's peak for 1,024 days, MiB | 505 (501 to 534) | 566 (562 to 575) |

The floor was 1.15 to 1.34 s before and 1.23 to 1.51 s after, which flatters the new ratios. The nodes' own import gained nothing clear, and 48 days still miss.

| The client's peak, MiB, three runs | 102 days | 1,024 days | 10,240 days |
|---|---|---|---|
| Before | 505 (399 to 531) | 628 (601 to 637) | 843 (777 to 898) |
| After | 312 (289 to 312) | 378 (376 to 411) | 440 (440 to 442) |

These files repeat one coarse map, so that 40 GiB would fit on the machine, and their tiles in flight are small. Over 10,240 days the memory stayed between 419 and 441 MiB from the first
second to the last. What still grows is about 7 KB a file, most of it before any cell is read.

For Python's [`put` of Dask's maps](xarray.md), a temporary file for each thread gained nothing clear: 1.25 to 1.76 s for 500 maps, against 1.46 to 1.99,
for more CPU. Such a `put` still takes three to six times as long as one from memory.

## What surprised us

- Unpacking cost as much as inflating: 8% of the CPU each. Taking the branches out of its loop did not change that. A table
  of all 65,536 values made it 1.6%.
- Threads that wrote one temporary file spent a fifth of the client's CPU spinning on its lock in the kernel.
- An export read four maps at a time, and so decoded every tile four times. Its parts now cover a tile.
- xarray chooses units afresh for each file, for durations as well as times. One day and one hour were both stored as 1, and
  the first version joined them so.
- `zarrs` refuses the name under which xarray stores a DataArray that has none.

## Files that change

Each file's stamp is noted with its header, and checked after every read. The stamp has the time of change, since `cp -p` and
`rsync` keep the time of modification. A Zarr array has a stamp for every chunk, so one that appears or vanishes is noticed
too. The HDF5 library reports a failed read as damage, or passes over it in an attribute, so the first such failure is
remembered beneath it and overrules its answer.

## Exports with no rename

S3 cannot rename a store, and a paused node may write or delete long after its export has been given up. So nodes only
ever create files, the metadata goes last, and a file that exists must have the same bytes. That needs no fence and no job,
and makes a repeat harmless. The price is that there is no `--overwrite` on the nodes.

`object_store`'s local store follows links out of its folder, so folders go through `cap-std`. Its S3 client asks the
instance's metadata address unless it is given credentials, so it always is, even for a public bucket.

## A parser that panics

The parsers run inside the node, which stops on a panic. 3,000 damaged NetCDF files caused none, but a file that did
would have stopped each node that tried it.

| Option | Contains | Cost |
|---|---|---|
| A process for the parsers | Everything | Every cell and every read of a bucket crosses a pipe. Not built |
| Unwind everywhere | Panics | A node with a broken invariant would live on, half working |
| **Unwind, with a hook that aborts unless the thread is parsing** | A parser's panics | None seen: imports on the nodes took 1.66 s with it, and 1.80 s without |

All parsing already went through `Pinned::vouch`, so the panic is caught there and becomes an error that names the file. No file is known
to cause one, so the test panics beneath the libraries, at each of their reads in turn. A stack overflow or a failed allocation still stops the node.
