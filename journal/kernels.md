# Kernels

## The problem

On a one-core node a job decodes, hashes, computes, hashes and encodes each tile on the core that
also drives the disk, whose floor is 2 to 3 GB/s. The stages add up, so each must run at several
times that speed. They must also give the same bits at every vector width, because keepers on
different CPUs compare hashes.

Figures are GB/s of float32 input on one core of a 3.3 GHz AMD EPYC with AVX-512, for tiles of
16 x 1 x 32 x 128 in cache, from `cargo run --release -p halocline-kernels --example kernels`.
The machine was compiling other things, and single runs differed by up to 40%, so the table has
the best of six runs on different cores. Nothing was measured on Intel or ARM.

| Kernel | Baseline | AVX2 | AVX-512 | AVX-512, totals only |
|---|---|---|---|---|
| cumsum, chunks of 32 | 6.4 | 11.6 | 21.1 | 46.5 |
| cumsum, chunks of 4 | 5.4 | 9.8 | 16.7 | 37.7 |
| cumsum, chunks of 1 | 3.8 | 6.9 | 10.7 | 22.0 |
| cumsum, last axis | 2.4 | 7.2 | 9.6 | 20.6 |
| cumsum, one dimension | 1.9 | 2.5 | 1.9 | 6.4 |
| cummax | 14.5 | 37.1 | 40.4 | 83.1 |
| ffill | 20.9 | 49.4 | 63.6 | 152.2 |
| ffill with a limit | 3.1 | 5.8 | 15.8 | 28.7 |
| smooth, one pass | 5.5 | 10.0 | 18.4 | |
| smooth, 16 passes | 0.3 | 0.5 | 1.0 | |
| generate | 0.9 | 1.8 | 4.6 | |
| hash | 46.3 (the library picks AVX2) | 46.3 | 166.8 | |

[cpu.md](cpu.md) has what they cost in a running node.

## Scans

**Plain loops, compiled once for each width.** Vectors lie across the scan axis, so width cannot
change a sum's order, and a new scan is a monoid with no intrinsics in it. The 36 typed rules
build in 9 CPU-seconds with the rest of the crate.

**The float sum is three loops over a row, not one.** The compiler sizes a loop's vectors by its
widest type, so a single loop did the float32 NaN tests eight at a time. Stand-alone trials:

| Row loop | AVX2 | AVX-512 |
|---|---|---|
| One loop | 7.1 | 13.5 |
| One loop over fixed arrays of 16 | 8.1 | 13.4 |
| Three loops: clean, add, mark gaps | 10.9 | 19.1 |
| Hand-written intrinsics | | 21.1 |

The last tenth was not worth a second implementation. A better one [came later](#a-second-round).

**-0.0 means "nothing seen".** It is the identity of addition, and no true total has it, so a face
is 8 bytes a cell with no flags. The four missing-value rules then differ only in what a gap adds
(-0.0, +0.0 or NaN) and one mask, and share one compiled loop.

**Strips of 512 columns.** The first guess was 256, to keep more of the stack in the first-level
cache, but the cost of starting each loop mattered more. With chunks of 4, strips of 256 gave
11.5, 512 gave 16.1 and 1,024 gave 16.7. 512 leaves room on CPUs with a smaller cache.

**The last axis is transposed** in blocks of 64 x 64 and goes through the same loop. Moving one
cell at a time gave 0.5; AVX2 shuffles give 8.4.

Maxima, fills and integer sums are associative, so they ignore chunks altogether. Sums of 32- and
64-bit integers need 128-bit totals and are scalar.

## Smoothing

We expected float64 division to be the limit. Here it is not: division alone runs at 25, and the
whole loop at 9 to 10, with or without intrinsics. Converting each cell once into a float64 plane
saved 6%, which did not pay for the extra plane. Counting neighbours in integers was slower. So
the loop is the definition as written, with a true division. Multiplying by a reciprocal was
rejected on paper: for 5, the product can land on a float32 rounding tie that the quotient misses.

A second loop for float32 passes over land ([wide.md](wide.md)). It reaches 9.5.

**Planes of close values skip float64** (01acabf). If a plane's values lie within 2^22 float32 steps
of each other, which is 128 K around 290 K, they are whole numbers of one step. One integer sum of
five codes then gives both the total and the count of the taps, and float32 rounds the mean
correctly; `stencil/smooth/narrow.rs` has the proof. One pass went from 9.5 to 18.4, and from 4.6 to 10.0
with AVX2. Means stay inside the range, so one check serves every pass. The table's data, like
salinity or pressure, qualify. **Anomalies, rain and most planes in degrees Celsius do not**, and
neither does a centre weight other than 1: they keep the float64 loop, and pay for the check.

The plain loop for it ran at 12 to 14. It had about 90 instructions of bounds checks and set-up for
each row of eight vectors, so the AVX-512 one walks down columns, with one check for the plane.

**Narrow planes are one long row, and each cell is widened once.** A deep array's planes are about 20 to 30 cells wide, and no lattice holds an ocean in Celsius, so most real smoothings
took the slowest loop with vectors that were up to half empty. The mean of a missing cell is missing, so a pass can run over the frame between rows too, and leaves it as it is.
GB/s from `--example stencils Celsius`, with halos, as the best of four runs in turn on a busy AMD EPYC:

| Tiles; passes | AVX2 before | Flat rows alone | And widened once | AVX-512 before | After both |
|---|---|---|---|---|---|
| 16 x 32 x 128; 1 | 3.1 | 3.3 | 4.4 | 5.5 | 6.1 |
| 64 x 34 x 29; 1 | 1.8 | 2.2 | 3.7 | 3.6 | 4.7 |
| 128 x 24 x 20; 1 | 1.7 | 2.5 | 3.1 | 2.7 | 3.6 |
| 128 x 24 x 20; 3 | 0.6 | 0.7 | 1.1 | 0.8 | 1.5 |
| 256 x 16 x 12; 1 | 1.1 | 2.0 | 2.6 | 1.6 | 3.0 |

On a quiet machine with only AVX2, flat rows alone gave 1.0, 1.0, 1.3 and 1.6 times the speed for those four shapes, in each of three turns. Planes on a lattice did not change.

- The prototype's 2.4 times was on a Xeon, whose division is slow, and for one shape with no halos. Here gathering a plane and its sides into the frame now costs about as much as the means.
  The sides are columns of other tiles, so each cell costs a cache line.
- The reciprocal that was rejected above works in two parts. `fma(sum, high, sum * low)` is the rounded quotient, and takes two instructions where the prototype's correction took four.
  Rounding `high` down keeps both parts above zero, so infinities need no mask. With one part, the test of means near a tie fails. AVX2 has no cheap table of float64, and divides.
- Writing the last pass flat and copying its rows out lost a quarter on wide planes, so those go row by row.
- Copying down strips of columns, to avoid `memcpy` for each row, was slower than along the rows with an overlapping last vector.
- Iterators over each row's bands cost more than the row's two vectors: 2.7 against 4.9 for 34 x 29.
- The same loop in plain Rust over arrays of 16 was not vectorised, and ran at 1.1 to 1.7 at every width.

## A second round

The machine was very busy, and a core's speed changed by up to 1.7 times from one minute to the next, so only figures
that were taken side by side are compared. [cpu.md](cpu.md#a-second-pass) has the effect on whole jobs.

**The float sum has an AVX-512 loop after all** (313132d). `vfixupimmpd` cleans a cell in one instruction, and `vfpclassps`
finds NaN and "nothing seen" in one. Stand-alone trials in C, in GB/s, when the three plain loops gave 21.8:

| Loop | A row at a time | Four rows, totals in registers |
|---|---|---|
| 16 cells, with comparisons and blends | 31.6 | 33.1 |
| **8 cells, with those two instructions** | 38.2 | 40.3 |
| 8 cells with no tests on the output, which would need a second path for land and infinities | 40.3 | 45.6 |

Sixteen rows at once fell from 33.2 to 24.5, probably because a tile's rows share the first-level cache's sets. In the crate the first form gave 29.2 against 21.8, and 21.8
against 17.7 with chunks of 4. Strips grew to 1,024 columns, which gained about 5%. Prefetching the next row lost up to a tenth.

**A maximum's kernel took nearly twice as long as a fill's.** The compiler merged its two choices into a masked store. Rewriting it as
two nested choices changed nothing, since they were merged again. Making the comparison depend on the first choice did: for 1.6 GB,
87 ms against a fill's 55 became 66 against 55.

**A narrow plane is coded straight from its tiles** (ff8e043), on the last plane's lattice, and its range is found in the same loop.
Before, it was copied, searched and then coded. If the range does not fit, the plane is coded again, and if no lattice fits, the rest of the tile takes the float64 loop.
In one profile each on VMs, the kernel's time went from about 0.7 of the codec's to 0.5. Prefetching both the next plane's input and its output cost 15% when they were
already cached, so only the input is. Planes that are not narrow still take 2.3 times as long.

**One long series is scanned with vectors along it** (cebce6a). Lifting, joining and writing are a loop each, over 256 cells. An
associative rule joins windows of 2, 4, 8 and 16 cells, and then each prefix needs only the one 16 back. Runs under 128 cells keep the old
loop, which [an earlier try](wide.md#what-failed) did not. Two alternating runs, with AVX-512:

| GB/s | Before | After |
|---|---|---|
| cumsum | 1.2, 1.0 | 4.5, 4.0 |
| cummax | 2.2, 1.9 | 7.7, 6.2 |
| ffill | 4.6, 3.4 | 11.6, 8.4 |

## The main job's sum, and machines without AVX-512

The main job has one step in each chunk, so its sum went through the stack of totals for every row: a fold, a fill and a descent, each a loop over float64 in memory. It took longer than
decoding and encoding together. Rented machines often have only AVX2, and those are the ones that a job waits for. On AMD the compiler's masked stores made both a sum and a fill slower there than with no AVX2 at all.

Eight rows of whole chunks are now one sweep, with their subtree in registers, and it is written once for both instruction sets. GB/s from `--example kernels`, as the best of four runs in turn on an AMD EPYC:

| | AVX2 before | After | AVX-512 before | After |
|---|---|---|---|---|
| cumsum, chunks of 1 | 3.5 | 7.9 | 7.3 | 13.5 |
| Its totals alone | 11.9 | 22.9 | 14.5 | 32.3 |
| cumsum, chunks of 4 | 4.6 | 8.4 | 13.5 | 13.9 |
| cumsum, chunks of 32 | 5.1 | 11.8 | 18.8 | **16.2** |
| ffill | 8.7 | 35.7 | 40.8 | **34.4** |

The two losses cost 9 and 5 ms a GB, where the gains save 60 to 160. The fill also fell from 18.9 to 11.6 with no AVX2.

- Loading each row just before its sum gave only 9.1 for chunks of 1, and lost on chunks of 4. Rows are whole pages apart, so each load seemed to depend on the store before it. All eight are now loaded first.
- Giving half the additions to the multipliers, and compiling the case that keeps gaps by itself, did not win back the loss on long chunks.
- Eight rows of one chunk halved AVX2's speed, since it takes half a cache line at a time and the rows share one set.

## Hashing

`twox-hash` stops at AVX2, and `xxhash-rust` picks its width at compile time. A scan hashes each
byte up to three times, so inputs over 1 KiB have their own AVX-512 loop, tested against the
library at every length up to 3,200 bytes.

## Generator

A cell's noise is a hash of its place, through the Box-Muller transform with polynomial `sin` and
`ln`. A sum of four short uniform numbers would be cheaper, but its steps are coarser than float32
at 273 K, which would make the data easier to compress than real noise.
