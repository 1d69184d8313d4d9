# The form of a row of parity

**Problem.** Two keepers must each fold eight bricks that they compute, at any pace, into one Reed-Solomon parity, and any two of the ten places must be rebuilt later.
The format is in `crates/store/src/parity/mod.rs`.

## What is added to what

| Option | Judgement |
|---|---|
| Each brick's stored tiles, end to end, in the order of its pass | Least padding. But the order is known only to the keepers, so if both are lost the same row cannot be made again, and the catalog's hash of it would have to change. Nothing can be written until the slowest member ends. Not built |
| The same, in the order of the tiles' numbers | A keeper would have to hold all eight bricks before it knew any offset. Not built |
| **Tile `n` of every brick** | A row is a pure function of its members. A sum is written as soon as its last tile comes. A lost tile takes one tile from each other place |

The guess was that padding every tile to the longest of eight would cost far more than padding every brick. It does not, since one of eight bricks is nearly always open sea throughout.
These are copies of disk for the rig's `ocean` on 12 nodes, worked out from the stored lengths of its real tiles.

| Shards in a stripe | cumsum, by brick | By tile | ffill, by brick | By tile |
|---|---|---|---|---|
| At random | 1.407 | 1.434 | 1.423 | 1.440 |
| Of similar size | 1.382 | 1.405 | 1.389 | 1.402 |
| Neighbours | 1.344 | 1.348 | 1.346 | 1.348 |

## Its file

A new kind of file would need its own draft, name, link, scrub, record of damage and calls. So a row is **an ordinary brick** of bytes, with one tile for each sum, and the codec has one more form, which leaves out trailing zeros.
The price is hashing those zeros. The members' manifests are not stored apart, since the rows' indexes give them.

## The library

These are GB/s for adding a multiple of one slice to another, on one core with GFNI, as the best of five.

| Crate | 100 kB, cached | Into 32 MiB | 32 bytes | Judgement |
|---|---|---|---|---|
| **rustfs-erasure-codec 9.2.1** | 73 | 16 | 2.0 | Rust, with the vector code chosen at run time, on x86 and ARM |
| fec-rs 0.1.0 | 63 | 18 | 6.9 | A first release |
| reed-solomon-erasure 6.0.0 | 50 | 15 | 5.2 | Its C is built for Haswell, with no choice at run time |
| reed-solomon-simd 3.1.0 | 1.7, in one run | | | It encodes whole stripes, so it was given one member and seven of zeros |
| A table of products | 2.9 | 2.7 | 2.1 | |

The stored bytes depend only on the field, so the first three can replace each other.

## The signature

Each parity is computed once, and a CRC cannot check Q, since it is not linear over GF(256). The usual algebraic signature weights block `j` by the `j`th power of a generator.
Those powers sum to zero over 255 blocks, so it would miss a stuck bit. Ours draws its weights from a hash, and has a prime number of lanes.
