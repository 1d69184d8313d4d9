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
