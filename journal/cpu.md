# CPU a byte

**Problem.** On one-core machines the main job is bound by the core, at 1.7 to 3.1 times the floor. `benchmarks/cpu.py` runs
one node on one core and reports its CPU time for a GiB. The VM gives no cycle counts, so profiles sample the clock.

## Where the time went

Milliseconds a GiB at 7358046, on `wide`, from one profile on a busy machine. The node keeps the only copy, so it reads every
rim itself, and smoothing reads and decodes everything twice. Each of three keepers would read a third of the rims.

| | Decode | Compute | Encode | Hash | Other user time | System, of which reading cached files |
|---|---|---|---|---|---|---|
| ffill | 87 | 37 | 119 | 21 | 45 | 225, 134 |
| smooth | 176 | 157 | 111 | 29 | 120 | 487, 274 |

## What changed

- [The codec](compression.md#the-second-version) is half as fast again in cache.
- **Its output is prefetched** (bbd6665). The 2 MiB write buffer is never in the cache, and packing a block took four times
  as long in a node as alone. Over twelve runs in turn, user time went from 250 to 214 for `cumsum` and from 188 to 171 for
  `ffill`. A non-temporal prefetch gave 224 and 185. Non-temporal stores need aligned blocks, and were not tried.
- [Smoothing](kernels.md#smoothing) is twice as fast on planes of close values.
- A maximum has one test fewer for each cell: 31 → 38 GB/s.

User + system time in ms a GiB, as means of ten runs taken in turn, on a machine with nearly three times as many threads
ready as cores. Its neighbours share each core's caches, so all figures are high, and system time includes other changes.

| | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|
| `wide`, before | 456 + 230 | 360 + 247 | 294 + 194 | 718 + 473 |
| `wide`, after | 412 + 263 | 302 + 226 | 272 + 188 | 569 + 490 |
| `lab`, before | 483 + 335 | 390 + 313 | 364 + 303 | 552 + 237 |
| `lab`, after | 454 + 264 | 328 + 256 | 340 + 243 | 415 + 183 |

## What was not worth it

| Idea | Finding |
|---|---|
| Fuse the hash with the codec, or check stored bytes | Both hashes together take 17 to 21 ms. Checking stored bytes would save about 6 |
| Skip tiles that are all land | Neither `wide` nor `lab` has one. Such a tile is already five bytes |
| Take `ffill`'s total from a lane's last tile | It serves only lanes with no land at all: 22% of `wide`, and none of `lab` |
| Decode one column for a rim | Reading the tile costs more than decoding it, and would remain |
| Store each brick's rim | By the profile, a tenth off smoothing, for 3% more bytes in every array. Not built |
| A float32 sum that keeps totals in registers for four rows, and skips land | 21 → 25 GB/s alone, and within the noise in a node. A cell passes through a chain of about 45 cycles, which fills the processor's queues. Staging that by hand gave a further fifth in a trial |
| Tiles of half the size | Within the noise, in six runs |
| Pool the tiles' small allocations | The allocator takes 5 to 16 ms |

Scanning in place would take a quarter off what the cache must hold. It was not measured: the compiler's loops fall back to
scalar code when input and output overlap, so it needs a second set of them.

## Copying out of the page cache

That then took twice as long as decoding. `fadvise` fills the cache with pages of 4 KiB, and only a reader that goes straight
through a file gets large ones. A test program read 512 MiB in pieces of 100 KB. Milliseconds of CPU a GiB, over four runs on a busy machine:

| Filled by | The fill | Each later read | The same, mapped |
|---|---|---|---|
| `fadvise` | 690 to 950 | 220 to 500 | 220 to 520 |
| Plain reads | 2,200 to 3,500 | 53 to 77 | 33 to 50 |
| `sendfile` to the null device | 160 to 4,100 | 52 to 64 | 33 to 51 |

Large pages are slow to fill in a VM whose host has taken its free memory back. Mapping would save little more, and turns a bad sector into a signal.
So a pass that reads most of a brick now has it swept in by `sendfile` (cc84d73). On five local nodes, in three alternating rounds, CPU for a later cumsum went from
3.8 to 4.7 s down to 3.5 to 3.9, and the first job from 1.7 to 1.9 s down to 1.1. Later jobs were no faster by the clock, since the disk was the limit.
On 12 fresh VMs, where small pages lie side by side anyway, CPU fell by 4%, and the first job took 4.5 and 4.1 s against 4.6 and 3.0.

`halocline bench` had hidden this. Its floor reads each file straight through first, so its jobs always had large pages.

## A second pass

Milliseconds a job on one of 12 one-core VMs, for `wide` at 512 MiB a node, from one profile of three jobs at 3fdb86b. That node also ran the client.

| | Codec | Kernel | Hash | Copy from the cache | Sweeping | Allocator | Network and tunnels | Disk threads | All |
|---|---|---|---|---|---|---|---|---|---|
| cumsum | 103 | 64 | 15 | 25 | 12 | 14 | 72 | 47 | 415 |
| smooth | 145 | 97 | 26 | 42 | 20 | 28 | 104 | 59 | 630 |

Nothing dominates, so several small things changed:

- [The sum, the maximum and smoothing](kernels.md#a-second-round) have faster kernels, and [the codec](compression.md#a-third-try) is a few percent faster.
- **A brick that is cached is not swept again** (e2097e3). One byte of each MiB is read with `RWF_NOWAIT` first. Sweeping fell to 2 ms or less.
- **A region's ranges are inline** for up to four axes (5b5bd6f). The allocator's time on computing threads fell by 20% to 40%, but collecting into a `SmallVec` took about half of that back.

`halocline bench --preset wide --mib-per-node 512 --direct-floor --repeats 2 --check none`, with a new cluster for each commit, in turn, on three
seeds. The later commit has other work in it too, including [carries](carries.md) that are relayed. Seconds, in order:

| | 3fdb86b | cebce6a | Medians | Times the floor's median |
|---|---|---|---|---|
| Floor | 0.49, 0.58, 0.47 | 0.55, 0.53, 0.50 | | |
| cumsum | 1.18 1.12, 1.12 1.26, 1.37 1.08 | 0.99 0.96, 0.90 1.07, 1.01 0.97 | 1.15 → 0.98 | 2.2 → 1.9 |
| ffill | 0.83 0.76, 0.95 1.02, 0.91 0.85 | 0.80 0.87, 0.82 0.99, 0.79 0.92 | 0.88 → 0.85 | 1.7 → 1.7 |
| cummax | 0.87 0.71, 0.74 0.79, 0.75 0.76 | 0.74 0.74, 0.70 0.73, 0.72 0.77 | 0.75 → 0.73 | 1.5 → 1.4 |
| smooth | 1.85 1.70, 2.16 1.65, 2.00 1.81 | 1.84 1.62, 1.77 1.40, 2.08 1.52 | 1.83 → 1.69 | 3.6 → 3.3 |

**Only cumsum's gain is beyond the noise.** The slowest VM takes about 1.4 times the median's time, and sets the job's. On `lab`, one checked
round at 7c28190 showed no clear change, and smoothing was slower (1.47 and 1.23 s, then 1.64 and 1.52). `benchmarks/cpu.py`, three times in turn on a busy machine, varied by more than any gain.

| Left undone | Why |
|---|---|
| Passing over land in the scan kernels | Few tiles are all land, and a row's runs of sea are short. Not built |
| Mapping bricks | At most 7%, and a bad sector becomes a signal |
| Bricks half as long in time | Halos are a sixth to a quarter of a smoothing's CPU on these VMs, and would shrink by 40% on `wide`. Carries would double. Not measured |
| Reading a new array directly in its first job | It moves the cost of filling the cache to the second |

## With shared reading

A cumsum's roofline in today's format is about 180 ms a GiB for each voter, which is 2 cycles a cell at 3 GHz. Five nodes at 542b0b4 with a cached deep array took 1.6 s a GiB for all three, or 6 cycles a cell.
With shared reading on the rig, before and after its scheduler, they took 6.0 to 7.3 s, and sent about a GiB for each GiB of cells. These are milliseconds a GiB on the async thread, which had 60% of all samples:

| Bridge and shaping | `writev` | AES | Copies | `epoll_wait` | The rig's own `readlink` | `recv` | Tokio | Allocator | rustls | Page faults |
|---|---|---|---|---|---|---|---|---|---|---|
| 494 | 362 | 319 | 295 | 239 | 237 | 228 | 276 | 192 | 122 | 118 |

Each change below was a switch in one optimised build. The figures are CPU seconds a GiB, taken in turn at a load of 100 to 150.

| Change, by itself | Three runs |
|---|---|
| None | 5.22 5.29 6.42 |
| A buffer of 256 KiB under TLS, held only while it has bytes | 6.06 5.06 5.64 |
| Writes and yields of 256 KiB, and not of one or two frames | 5.17 4.91 4.93 |
| Waking a link's writer only when it has frames | 5.44 5.53 5.34 |
| Replies encoded at their exact size, and tiles left in the reply | 5.64 5.06 5.94 |
| All four | 5.39 5.39 6.51 |
| All four, and turns of up to 48 tiles | 5.23 5.08 5.54 |
| All four, and stretches three times as long | 4.48 5.12 4.78 |

**The four together gained nothing that this noise could show,** so they were committed as 73e1e3b and removed again. CPU was not halved.
Try longer stretches and longer writes first, on a quiet machine and with an eye on `thin`. The cost seems to be in wake-ups and calls more than in copies.

## With parity

**Problem.** A job with parity sends its source twice, and on the rig's `bare` a cumsum took 4.9 to 6.9 CPU seconds a GiB. With copies and no sharing it took 2.4.
**The aim was half of 985bb77's CPU and time. Both were missed.**

These are milliseconds a GiB at 85edf82c, from one profile each of 12 cold nodes on eight cores. The machine has no cycle counters, so cycles are time at its nominal 2.6 GHz.

| | Codec and kernels | Hashes and parity | AES | TCP and the bridge | Copies | Reading | Fresh pages | All else | All | Cycles a cell |
|---|---|---|---|---|---|---|---|---|---|---|
| cumsum | 753 | 216 | 345 | 1,035 | 385 | 341 | 1,830 | 1,583 | 6,488 | 63 |

The roofline is 180 for each of three voters, and AES for a GiB each way: about 900, or 9 cycles a cell. With this kernel's TCP it is 1,900.
Fresh pages took from 100 to 3,600 in like runs. Each node grows by about 145 MiB in its first job, and a MiB costs up to several milliseconds, probably because the VM's host must back it.
A longer job would pay that only once.

With nothing streamed, one warm node with one copy took 0.41 and 0.48 s a GiB for a cumsum, and 1.01 and 1.23 for a smoothing. In turn with it, 985bb77 took 0.57 and 0.38, and 1.16 and 1.21.
Of that cumsum, the codec, the kernel, hashes and reading are 295 ms, and the async thread is 32. So running a brick to its end on one thread could save about a tenth, and fusing the hash at most 33 ms. Neither was built.

### What was kept

A run's total varies by more than any one gain, so each is given as the part of the profile that it changes. The runs were taken in turn, and the first two changes were in one build.

| Change | Part of the profile | Before | After |
|---|---|---|---|
| The decoder prefetches its input, which a peer sent long before | Codec and kernels | 728 783 743 | 632 636 633 |
| A signature adds whole vectors, and ignores three lanes | Parity | 109 116 103 | 72 79 78 |
| A reply is encoded at its exact size | Fresh pages | 1,788 1,763 1,823 | 1,527 1,307 1,354 |
| A stretch's tiles stay in its reply | Copies | 374 372 404 | 284 364 338 |
| A relay reads directly if the source cannot stay cached, as other passes do. For this one run it was forced to | Reading | 293 | 71 |

Three smaller changes were not timed apart. A row's writer waits for eight sums before it takes a turn, a sum is padded where it lies, and a pass does not try a missing tile again in the same turn.

### What failed

| Idea | Finding |
|---|---|
| Stretches of 2 MiB, and half as many (c8d36b3a, removed) | Apart from fresh pages, 15% less CPU in three runs. Once the window had the same bytes and a missing tile was not tried again, there was no gain in three more. On `even` it took 8.42 and 8.32 s against 8.10 and 8.30, and the simulator's test of a dead keeper failed |
| One turn for all the stretches that have arrived | Within the noise, in three runs |
| A buffer under TLS, with writes of 256 KiB, again | System calls saved about 130, and the further copy cost as much |
| Letting the kernel read ahead for a relay | 231 against 342 in one run, and lost in the noise of another |
| No huge pages | 5.7, 7.9 and 7.9 s against 5.7, 5.7 and 6.4 |
| Smoothing by two multiplications in place of the division | The same bits, and 8.4 to 9.7 GB/s against 8.4 to 8.9, in a trial in C. With each row widened only once, 9.3 to 12.4. Neither was built |

On `even` the async threads sleep 82,000 times in a cumsum, against 6,000 on `bare`, since a paced link wakes them for about every 37 KB. So they cost more there, where cores are not the limit.
The final code was timed on `even` only at loads of about 150, where both builds took up to 30 s and more, so those runs show nothing.
A larger gain needs fewer bytes through TCP, or a cheaper way to send them. Polling only those members of a row that have news was not tried, and could save about 100.

## Against 0.3.0

Cold jobs with copies took twice the CPU of 985bb77 where disks were fast, and [the one mend](shared-reading.md#fast-disks) had to be taken out. Nothing more was gained with parity.

One profile of a cumsum with parity, on 12 nodes and eight cores, had 6.8 s a GiB in the nodes' first job, of which fresh pages were 1.9. Their third job, with no memory given back meanwhile, had 4.8 and 0.2.
Of those 4.8 s, sending and receiving took 0.75, AES 0.30, the codec and the kernel 0.68, and reading 0.32. No function of the engine took more than 0.01.

These were switches in one build, tried at loads of 70 to 120. None was kept.

| Idea | Finding |
|---|---|
| A holder's window of four stretches | 22 MiB less at the peak. An ffill on `bare` took 5.0 and 6.4 s a GiB, against 6.9 and 5.5 |
| Write buffers of 768 KiB | 27 MiB less, and 5.1 and 7.1 s |
| A relay that always reads directly | 5.1 and 6.7 s. Its source would never be cached |
| Those three together | 5.3 and 6.8 s. In three later jobs on the same nodes, a cumsum took 2.7 to 3.0 CPU seconds against 3.3 to 3.6, mostly in the system. It is worth a trial on a quiet machine |
| No huge pages, again | 4.8 CPU seconds against 7.3 in the first job, but 4.7 and 4.3 against 4.0 and 3.8 in the next two |
| Smoothing with each row widened once, in Rust and in the cache | 7.1 GB/s against 7.5, so the gain in C did not carry over. A reciprocal with a correction gave 7.4, and widening from memory 6.0 |

**Cached jobs.** Five local nodes on eight cores took turns with 985bb77, on 1 GiB of a `wide` shape. At b2ca3127 a cumsum was 12% slower, by the medians of eleven runs, and in one sitting an ffill took 1.17 s against 0.81.
The likely cause is that a job's own write to the catalog had the voters write in short pieces, which 05b4f963 ended. That was not timed by itself.
These are medians of five at 6f44eddc, without link-time optimisation and at a load of over 200, with the worst run in brackets.

| Seconds | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|
| 985bb77 | 0.78 (0.83) | 0.96 (1.15) | 0.27 (0.40) | 0.88 (1.03) |
| 6f44eddc | 0.71 (0.79) | 1.00 (1.37) | 0.30 (0.37) | 0.77 (0.88) |

In a slightly earlier build, tiny jobs through the command line took 38.3 and 49.2 ms against 39.3 and 49.2, as medians of 200 in two sittings.
