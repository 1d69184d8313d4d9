# Packed integers

**Problem.** Most archives store int16 with a scale and an offset, and import decodes them as xarray does, to float32 or
float64. The codec then saw noise in every low bit: a real file of 2 bytes a cell took 5.7, in each of three copies. The
packing can differ in every file of a series, and values must keep xarray's bits.

| Option | Verdict |
|---|---|
| An int16 array with a packing in its schema, and kernels that decode | The packing would be a function of time. Every read, halo, append, export and kernel would have to know |
| Infer the scale and offset from a tile's floats | No plumbing, but the roundings depend on the exact pair. A near one leaves a residue, which is large where the offset cancels. Not built |
| **A form of tile, with the packings as hints** | Chosen (74c342c, 933a221) |

The importer names the packings of the files under a brick. The codec cuts the tile into runs, finds each cell's integer, and
checks that it decodes to the same bits. If one does not, the tile is stored as floats. Hashes cover decoded cells as before,
so a hint can change only a size, and keepers need not agree on it. A tile lists its own packings, so an append, a selection,
a fill or a maximum takes its hints from the tile that it has just read.

## Sizes

Bytes a cell in one copy, with and without hints. The files take 2 before any compression.

| Variable | Decodes to | As floats | As integers |
|---|---|---|---|
| Arctic20 `temperature` | float32 | 2.48 | 1.08 |
| Arctic20 `salinity` | float32 | 1.33 | 0.77 |
| Arctic20 `u` | float32 | 2.84 | 1.00 |
| ECMWF `tcco2` | float64 | 5.66 | 1.43 |
| GLORYS12 `siconc`, 97% missing | float64 | 0.14 | 0.09 |
| Generated, scale 0.01 in every file | float32 | 2.03 | 0.82 |
| Generated, each file packed to its own range | float64 | 4.58 | 1.19 |

The generated series are 32 files of 4 x 720 x 1440, with land and noise of 0.3.

## Scans

Seconds for one node with one thread, with the source in the page cache: medians of seven, taken in turn on an overloaded
machine. In brackets are the output's bytes a cell. The real files are too small to time.

| As floats → as integers | cumsum | ffill | cummax |
|---|---|---|---|
| float32 | 0.32 → 0.31 (1.56) | 0.31 → 0.30 (2.03 → 0.83) | 0.24 → 0.26 (0.30 → 0.16) |
| float64 | 0.63 → 0.53 (4.13) | 0.52 → 0.35 (4.58 → 1.19) | 0.43 → 0.31 (0.63) |

For float32 the smaller read only pays for the extra step: in cache, such a tile encodes at 12 GB/s and decodes at 17,
against 22 and 29. A source that must come from the disk should gain by its size; that was not timed.

## Where it gives up

- The last `cummax` above mixes values of several packings in one row, and so is stored as floats.
- Runs follow the cells' order. If files with different packings are joined along a later axis, the runs are too short.
- An uploaded part names at most 1,024 packings. Imports on the nodes have no such limit.

## Means of integers

One pass of smoothing over integers gives float64 values that are sums over 5, and hardly compressed. A packing may therefore
have a divisor: 5 inside the domain, and 60 where a tile also has means of three and four taps. See [wide.md](wide.md).
