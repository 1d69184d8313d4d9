# The CPU of one voter

**Problem.** The slow machines that set the main job's time are short of CPU, and a voter used about 800 ms for a GiB of cells. The aim was 0.45 of 7232c914's CPU for each of the four jobs.

The main job's bricks are 1,024 x 80 x 150 cells. Their tiles are 16 x 32 x 128 and, at the edge, 16 x 32 x 22. Each node has whole columns, so **no brick is decoded or hashed twice.**
All figures are from an AMD EPYC with only AVX2, in a virtual machine with no cycle counters. Other work shared its cores' units, so a core's speed changed by up to 1.8 times within minutes. Old and new kernels were therefore run in one process, in turns of a few milliseconds.

## Where it went

These are shares of one node's CPU, with two threads, in a cold cumsum with direct reads. Each is one profile.

| | Computing threads | Of which the kernel's time | Messages | The disk's reads and writes | Files and totals | The catalog |
|---|---|---|---|---|---|---|
| dc15a107 | 67% | 6% | 17.5% | 9.4% | 3.1% | 2.8% |
| With the changes below | 82% | 5% | 8.0% | 2.6% | 5.8% | 1.5% |

The threads for messages sent nothing. They were woken after every twelve tiles and for every read, and reads averaged under 300 kB, since a stretch was four tiles however narrow.

- **A pass that reads alone joins stretches into reads of 2 MiB,** and has five on their way.
- **A turn goes on for up to 48 tiles** while no other job, and nothing that other nodes await, is queued for the cores. The simulator keeps the short turns.
- A stretch now has 1 MiB of cells in narrow tiles too, which should about halve a borrower's calls on these bricks. That was not timed.

The first two were profiled together, and not each by itself.

## The kernels

Milliseconds for a GB of cells, before and after, on 64 lanes of the main job's own tiles, from pole to pole. A millisecond is about 0.01 cycles a cell. `--example kernels pass` times the same steps.

| | Decode | Its hash | Scan | Encode | Two more hashes | All | Ratio |
|---|---|---|---|---|---|---|---|
| cumsum, `ocean` | 97, 75 | 21, 18 | 153, 105 | 130, 89 | 33, 30 | 435, 316 | 0.73 |
| ffill, `ocean` | 98, 73 | 21, 18 | 43, 34 | 137, 98 | 38, 35 | 338, 257 | 0.76 |
| cummax, `ocean` | 96, 72 | 21, 18 | 42, 37 | 100, 60 | 23, 20 | 281, 208 | 0.74 |
| cumsum, `simple` | 88, 91 | 22, 17 | 153, 113 | 112, 104 | 28, 25 | 403, 348 | 0.87 |
| cumsum in chunks of 32, `simple` | 88, 91 | 22, 18 | 109, 105 | 109, 106 | 28, 25 | 356, 344 | 0.97 |
| The roofline, for a cumsum of `ocean` | 25 | 13 | 45 | 30 | 18 | 130 | |

The scan's roofline is a loop in C with no gaps, measured while the core was quiet. The others count vector operations at four a cycle, and one store a cycle, at 3 GHz. With the core's other half busy, the same loop in C took 93.

- **A group takes after the one above it.** In open sea every cell changes, so a group is a subtraction or an addition, with no permutation and no copy of the last row. In a running maximum or on land it is a comparison.
  `simple` has gaps in 5% of its cells, so nearly none of its groups gain.
- **Prefetching came in bursts,** which filled the queue of misses: a quarter of the decoder's own loop and a seventh of the encoder's. Each group now asks for three lines.
- **Eight rows of a sum evicted each other.** Rows and outputs are whole pages apart, so all sixteen share one set of the cache. In C, eight rows ran at 3.5 GB/s, or 19 with the output half a page further, and four rows at 20 either way.
  A subtree of 16 rows is now four sweeps, with two totals between them.
- A block of land is summed from one row, which took a further 7 to 12 off the scan. A constant tile's hash reads one KiB.
- The codec keeps its working memory, where it zeroed 45 kB for each tile.

## What failed

| Tried | Finding |
|---|---|
| Tiles of a quarter of the size, as a stand-in for fusing all the steps within the cache | 377 and 381 against 367 and 380. The work is bound by its instructions, so no fusing was built, and no buffers that belong to the thread |
| Unpacking straight onto the row above, in tiles that are all sea | 78 against 79. With the stored bytes already in the cache, 52 against 60 |
| Giving half of a sum's additions to the multipliers | 136 against 131 in C, on a busy core |
| Cleaning gaps in a loop of their own; trying without, and going back on a gap | 123 and 114 against 131 in C. Neither was worth a second path |
| Blending as floats | The compiler made masked stores of it, which are slow on AMD |

**A plain loop over four rows was a trap.** With ten rows to check for overlap, the compiler used vectors in a small trial crate, and none for AVX-512 in the real one. No test could see that, and this machine could not run it.
On 300 machines a cummax then took more CPU than a cumsum. The rows are now a function's own arguments, which need no check, and the disassembly shows vectors for every type. Neither that mend nor the long chunks of cumsum and ffill have been timed with AVX-512.

## Against 7232c914 and Dask

Commit 1cda6522, which has other work in it too, took three turns with 7232c914 on one machine of 32 virtual cores with AVX2. Neither build had link-time optimisation.
**The host took much of the cores' time, and most runs met their time limit,** so some cases lack runs and the seconds mean little. These are CPU milliseconds a GiB, in all the runs that ended.
The `ocean` has the main job's bricks. Only the last cold run of the new build was checked, on part of each output, and it was exact.

| Case | Job | 7232c914 | 1cda6522 | Ratio of medians |
|---|---|---|---|---|
| Six nodes of two threads, three copies, a cold `ocean` of 2.4 GB on a disk | cumsum | 9,079 | 2,630 2,639 | 0.29 |
| | ffill | 8,351 | 2,926 2,835 | 0.34 |
| | cummax | 6,448 | 2,930 2,175 | 0.40 |
| | smooth | | 5,652 | |
| One node of two threads, an `ocean` of 3.1 GB on a memory disk | cumsum | 1,696 1,542 1,597 | 965 884 | 0.58 |
| | cummax | 733 713 692 | 604 457 | 0.74 |
| One node of 32 threads, 12.6 GB on a memory disk | cumsum | 4,132 4,055 2,383 2,388 2,288 2,254 | 1,116 1,185 1,126 1,108 1,079 1,060 | 0.47 |
| | cummax | 1,548 1,304 1,291 | 718 703 669 | 0.54 |
| Five nodes, three copies, `wide` and `simple` on a memory disk | cumsum | 5,147 4,882 4,385 | 3,757 3,987 3,400 | 0.77 |
| | ffill | 4,887 4,610 4,360 | 4,322 4,377 3,422 | 0.94 |
| | cummax | 2,727 2,600 2,612 | 2,547 3,005 2,067 | 0.98 |
| | smooth | 9,532 5,097 | 9,477 5,645 4,112 | 0.77 |

**The aim of 0.45 was met only in the cold case, against one run of the old build.** Much of that is probably [sharing less](shared-reading.md), and not this work. On 300 machines a cumsum took 2.2 CPU seconds a GiB against 3.1, with a scheduler that used part of the gain.
The node of 32 threads has 64 columns, and now makes its own carries with 51 where it needed 66. Before that change, in a quieter sitting, it took about 1,700 and 1,400.

In the last turn, which was the least disturbed, the five nodes took 0.73, 0.73, 0.38 and 0.75 s. Tuned Dask with lz4 then took 1.64, 1.59, 1.56 and 0.82 s, as medians of three, on cells of its own of that shape.
That is **2.2, 2.2, 4.1 and 1.1 times as fast, where the aim was 5, 5, 6 and 3.** The two earlier turns took up to three times as long.
In the same turn one node scanned 2.2 GB/s with two threads, and 14.6 and 17.5 with 32. That is 42% to 50% for each virtual core. The machine does not say how many real cores those are, so the aim of 80% is neither shown nor ruled out.

## What stands in the way

- **Instructions.** A cumsum's kernels are at 2.4 times their roofline on a core that is shared, and are two thirds of a node's CPU. Much less needs another format: one with no masks in dense tiles and a hash of the stored bytes alone.
- **Stored bytes come from memory,** which is about 20 of the decoder's 80. Asking for the next tile's during the scan would hide that.
- **A memory disk** costs a quarter of the scans' CPU for writing its pages, and a tenth for copying out of them. So does a source that fits in the page cache, for the copying.
- **Each tile costs about 1.3 µs** in sampling for its blank and its axis, and about 4% of a node's CPU goes to its regions and small allocations.
