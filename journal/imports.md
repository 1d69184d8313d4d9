# Importing an archive

## The shuffle

A daily file is one compressed map. A brick is about 1,024 steps of 128 × 128 cells, on three keepers. A map of
720 × 1440 is therefore wanted 216 times, and zlib can only inflate all of it.

| Option | Inflations of each map | What it costs | |
|---|---|---|---|
| Each keeper reads its own bricks | 216 | 24 minutes of CPU for 1,024 days, where one inflation takes 6.8 s | Arithmetic. [files.md](files.md) measured 17.2 s against 0.47 s without the three copies |
| One client reads, shelves and uploads | 1 | 4 GB of temporary file, and every cell uncompressed through one machine. 13 to 15 s for 1,024 days | Built. Kept for files that only the client can see |
| Store the maps as bricks, then rearrange | 1 | A second stage that writes and syncs all again, and encodes each cell four times | Not built |
| Keepers hold a band of bricks open, and take maps in step | 1 | 5 MB for each open brick: 216 drafts in a band, and 119,000 for a 1 km grid. One slow node stops all | Not built |
| **One node reads a lot, and spools its tiles** | 1 | One unsynced write of a compressed copy. 2.9 to 5.8 s for 1,024 days | Built |

The way out is that a *tile* is short in time, 16 steps or so, though a brick is long. Sixteen maps are 63 MiB, and hold
whole tiles for every brick of their band. So a *lot* is the tiles that start in one box of whole stored chunks. The node
that a lot's number picks reads it when it is first asked, encodes each tile once in its stored form, and spools it.
Keepers pull their tiles in their own time, check them and append them. The bytes sent were 2.6 copies, which is three less
what a reader keeps itself.

A lot is a pure function of the plan, like a carry or a halo. So the usual fail-over covers a dead reader, the coordinator
treats an import as it does `generate`, and its one new line sends an array of the same schema to the same nodes. The list
of files lies in the catalog beside the labels, and an order carries only its hashes. A brick's key hashes the state of
its own files, not the plan, so a repeat took 0.3 s and a replaced file costs one band.

## Measurements

`benchmarks/archive.py`, with all nodes on one 32-core machine and one disk. **Other work kept the machine at a load of
50 to 90**, so these are single runs that favour the floor, which needs no core. 1,024 files are 0.77 GB, hold 4.25 GB of
cells, and are stored as 0.69 GB a copy.

| Seconds | 1,024 days, 8 nodes | Again, unpacking by table | 1,600 days, 5 nodes of 4 threads |
|---|---|---|---|
| Import on the nodes, headers included | 2.90 | 5.82 | 6.61 |
| Direct writes of three copies | 1.85 | 1.58 | 3.25 |
| Ratio | 1.6 | 3.7 | 2.0 |
| CPU of all nodes, and of zlib alone | 45 and 6.8 | 36 and 5.8 | 47 and 11 |
| Export on the nodes | 3.99 | 4.76 | |
| Export by the client | 3.03 | 12.1 | |
| Direct writes of the export's 2.15 GB | 2.04 | 1.86 | |
| zarr-python copies the store, at best | 12.0 | 16.4 | |
| zarr-python writes it from memory, at best | 8.9 | 10.4 | |

The import is bound by the cores here. zlib alone gives one core about 700 MB/s of cells, which is 340 MB/s of the three
stored copies; the whole import gives it about 60 MB/s of those. A node whose disk and link are faster than that for each
core will not reach their floor. Of the CPU, a third is the async threads passing one small tile to a message, and a tenth
is the kernel clearing fresh pages. Asking for a lot's tiles together would cut the first, but would lay a brick's
file out across the order in which a scan reads it.

| Peak MiB | Input | Tenfold |
|---|---|---|
| The largest of 5 nodes, 160 and 1,600 days | 258 | 390 |
| The client, 100 and 1,000 days | 724 | 444 |

The small import ends before a node's budgets, 512 MiB in all, have filled. 11,000 tiny files took 2.0 s by the client, 1.0 s on
five nodes from a folder, and 6.3 s from MinIO on loopback, most of it for headers.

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

## Left undone

The parsers run inside the node, which stops on a panic. 3,000 more damaged NetCDF files caused none, but a file that did
would stop each node that tried it. A process of their own would contain that.
