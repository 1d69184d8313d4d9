# Kernels

## The problem

On a one-core node a job decodes, hashes, computes, hashes and encodes each tile on the core that
also drives the disk, whose floor is 2 to 3 GB/s. The stages add up, so each must run at several
times that speed. They must also give the same bits at every vector width, because keepers on
different CPUs compare hashes.

Figures are GB/s of float32 input on one core of a 3.3 GHz AMD EPYC with AVX-512, for tiles of
16 x 1 x 32 x 128 in cache, from `cargo run --release -p halocline-kernels --example kernels`.
The machine was compiling other things, and single runs differed by up to 40%, so the table has
the best of five runs on different cores. Nothing was measured on Intel or ARM.

| Kernel | Baseline | AVX2 | AVX-512 | AVX-512, totals only |
|---|---|---|---|---|
| cumsum, chunks of 32 | 5.3 | 10.4 | 19.6 | 42.8 |
| cumsum, chunks of 4 | 4.7 | 9.0 | 15.2 | 34.4 |
| cumsum, chunks of 1 | 3.3 | 6.4 | 9.2 | 18.1 |
| cumsum, last axis | 2.0 | 6.3 | 8.4 | 18.4 |
| cumsum, one dimension | 1.6 | 2.3 | 1.6 | 5.7 |
| cummax | 10.4 | 31.5 | 32.3 | 67.1 |
| ffill | 18.4 | 44.8 | 56.1 | 135.2 |
| ffill with a limit | 2.8 | 5.1 | 13.8 | 26.1 |
| smooth, one pass | 1.8 | 4.1 | 7.4 | |
| generate | 0.9 | 1.7 | 4.2 | |
| hash | 43.5 (the library picks AVX2) | 43.3 | 147.1 | |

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

The last tenth was not worth a second implementation.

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

A second loop for float32 came later, and the table is from before it: see [wide.md](wide.md).

## Hashing

`twox-hash` stops at AVX2, and `xxhash-rust` picks its width at compile time. A scan hashes each
byte up to three times, so inputs over 1 KiB have their own AVX-512 loop, tested against the
library at every length up to 3,200 bytes.

## Generator

A cell's noise is a hash of its place, through the Box-Muller transform with polynomial `sin` and
`ln`. A sum of four short uniform numbers would be cheaper, but its steps are coarser than float32
at 273 K, which would make the data easier to compress than real noise.
