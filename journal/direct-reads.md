# Direct reads, and long turns

**Problem.** On 90 machines of two cores, the median node of a cumsum computed for 4.7 s of 6.4, and waited 1.0 s for reads. In a smoothing, the threads that read ahead took a tenth of the cores, much of it to zero fresh pages.

## What was found

- **A smoothing read one tile with each request.** It goes plane by plane, and bricks are stored in lines along time. Only tiles that followed each other in both orders were joined.
- **Part of the source went through the page cache.** Each brick guessed the source's size from its own, so one that was mostly land seemed to fit. That explains the zeroing, and computing threads that copied from the kernel.
- **A pass spent much of its turn off the cores.** It made its file, took a turn on a core to find that nothing had come, and only then asked for its first tiles.

## What changed

One node of two threads had four virtual cores of an EPYC with AVX-512 to itself, on a busy machine. It kept one copy of a cold `ocean` of 1.5 GiB, in the bricks of those 90 machines, and read it directly.
The builds took turns, and only the old one had link-time optimisation. Answers were not checked in these runs. Figures are CPU milliseconds a GiB.

| | Five runs | Computing | Reading ahead | Messages | Switches a GiB | Seconds, as the median |
|---|---|---|---|---|---|---|
| smooth, b37e4320 | 1,516 1,332 1,270 1,381 1,478 | 758 | 303 | 166 | 12,900 | 1.20 |
| smooth, after | 1,193 1,111 1,079 1,086 1,283 | 757 | 87 | 137 | 3,600 | 0.85 |
| cumsum, b37e4320 | 586 684 731 718 682 | 417 | 34 | 76 | 2,660 | 0.67 |
| cumsum, after | 736 666 719 539 658 | 414 | 29 | 68 | 2,150 | 0.68 |

**A smoothing takes a fifth less. A cumsum's gain is within the noise.**

| Change | By itself |
|---|---|
| A stretch's tiles are read in stored order | In an earlier sitting, a smoothing's reading went from 334 to 122 |
| Reads of 3 MiB, and not 2 | From 122 to 87, and a cumsum's switches from 2,470 to 2,150. These were two sittings |
| A turn goes on for up to 10 ms, and starts its own reads and writes | A tenth fewer switches, and 4 of 75 ms for messages. The guess was a half, but most wake-ups come once for each brick |
| A run chooses once between the cache and direct reads, by its shards' sizes | Not timed apart. The test's source had few small bricks |
| A direct pass asks for its first tiles while its file is made, and a run has a further turn for each core and one more | No change here, where the disk was shared. It is meant for the 1.0 s above |

Asking early for *every* pass, with checks that always queued at the disk, failed eight tests in the simulator. Passes that share their reading or use the cache therefore begin as they did.

## Against 7232c914

Six nodes of two threads and 512 MiB shared four virtual cores, while the machine's load was about 180. They kept three copies of a cold `ocean` of 0.55 GiB, and read it directly. Answers were not checked.
So short a job mostly measures its start. These are CPU milliseconds a GiB, in three turns.

| | 7232c914 | After | Ratio of medians | Aim |
|---|---|---|---|---|
| cumsum | 7,302 6,319 5,860 | 3,040 3,052 3,044 | 0.48 | 0.45 |
| ffill | 6,014 7,137 6,883 | 4,514 5,589 6,980 | 0.81 | 0.45 |
| cummax | 5,913 5,140 5,422 | 3,773 3,826 4,557 | 0.71 | 0.45 |
| smooth | 9,377 9,359 9,837 | 7,252 7,284 7,774 | 0.78 | 0.45 |

**All four miss the aim,** and only the cumsum was quicker by the clock: the smoothing's median was 2.1 s against 1.8. Parity, Dask and the scaling with cores were not measured again.

## What stands in the way

These are shares of one profile of a cumsum, with call stacks, after the first and third changes.

| | Share | What would cut it |
|---|---|---|
| The codec, the sum and the hashes | 42% | [Another format](dense-tiles.md#what-stands-in-the-way) |
| The rest of the computing threads: schedules, regions, small allocations and wake-ups | 17% | Nothing is over 2%. Tiles flush the core's cache, so each small object is a miss |
| Files, indexes, syncs and totals | 15% | A third is ext4 looking for an inode, since the last output had just been deleted |
| Messages, though none was sent | 12% | Each brick wakes this thread 13 times, and the threads for files 15 |
| Direct reads and writes | 14% | Longer writes. Each request leaves the virtual machine |

So about a fifth is paid once for each brick, and these bricks have 25 MB. Bricks of 64 MiB would save more than joining any of their steps, each of which is about 1%.
