# Pooled buffers, and replies that are not copied

**Problem.** A sent byte was copied 4.6 times, a receive averaged 12 kB, and every message and direct read zeroed new memory. The aim, with the other changes to the data path, was 0.45 of 7232c914's CPU with copies and 0.55 with parity.
**This change by itself took about a tenth off the threads for messages, and nothing off the total that the noise could show.**

## What was built

- **One pool** (`platform/buffer.rs`), with eight sizes for each doubling. It keeps an eighth of `--memory` unused, or 8 MiB near the limit, and frees what has been unused for longest. It replaces the store's own pool.
- **A call names the cells of its reply** with one function (`wire/reply.rs`). They follow the serialised reply, so they are sent from where they lie, and arrive as slices of one buffer.
  A thread-local that serde's `Bytes` would consult needed no such function, but would hide where copies happen. A reply that is joined, for the simulator or the node itself, must keep its reservation. The first version dropped it, and a crowd of readers left 27 replies unsent.
- **A peer's socket is read 256 KiB at a time,** into a buffer that is held only while it has bytes. Writes grow to four turns of the outbox while each takes under 1 ms, so a slow link still sends one turn at a time.
- **The allocator keeps freed pages for 10 s,** and not 1 s.

## Figures

All are from 12 nodes of two threads on 16 virtual cores, with a cold `ocean` of 1.5 GiB, without link-time optimisation. The machine's load was 90 to 200, and like runs differ by a tenth. The first job of each kind was not timed, and answers were checked only on the rig.

The first three changes, with parity and 512 MiB, in three turns of two jobs. These are CPU milliseconds a GiB, as the median and the worst.

| | Cumsum, all | Its messages | Smoothing, all | Its messages | One node's system calls in a cumsum |
|---|---|---|---|---|---|
| 7232c914 | 4,640, 4,830 | 2,480, 2,500 | 7,330, 7,810 | 3,420, 3,460 | 15,036, of which 8,627 receives and 2,407 writes |
| After | 4,700, 5,130 | 2,260, 2,400 | 7,210, 7,560 | 2,940, 2,990 | 5,206, with 773 and 642 |

The other threads took up what those for messages saved. My guess is that the copies which went were within the cache, and that whoever first touches cold bytes pays. That was not confirmed.
With a delay of 20 s in the allocator, page faults fell from about 5,000 a GiB to 140, with no change in CPU that showed.

These are default settings at d0f8c0e2, which also has the ledger, the rule for sharing and faster kernels. There were three turns of one job.

| | 7232c914 | d0f8c0e2 | Ratio of medians | Aim |
|---|---|---|---|---|
| Cumsum, copies | 5,373 5,550 5,639 | 3,707 3,502 4,431 | 0.67 | 0.45 |
| Smoothing, copies | 9,482 9,271 8,233 | 6,991 5,803 6,833 | 0.74 | 0.45 |
| Cumsum, parity | 5,366 4,915 5,038 | 4,949 5,140 4,710 | 0.98 | 0.55 |
| Smoothing, parity | 8,588 8,315 9,230 | 7,844 8,124 7,680 | 0.91 | 0.55 |

The gain with copies is mostly from sharing less. The cumsum with copies then took 1.8 to 2.2 s against 1.5 to 1.6, probably because all twelve nodes had one busy disk.
Tiny jobs through the command line took 41 ms against 46, and 91 against 98 at the 95th percentile, in 100 turns.
On the rig's `even` with 512 MiB, in one turn while the machine was busy, a cumsum took 11.3 s against 13.1, and a smoothing 12.1 against 14.4.

## What stands in the way

This is one profile of a cumsum with parity after the first three changes, in milliseconds a GiB, of 4,600 in all.

| | | What would cut it |
|---|---|---|
| Codec, kernels, hashes and parity | 1,210 | Faster kernels |
| Linux, for TCP on loopback, of which 200 is this kernel's zeroing of new pages | 740 | Sending less |
| The engine, futures, Tokio and the allocator, on the threads for messages | 550 | Longer stretches, or streams, since it is paid for each call |
| Reading through the page cache | 360 | Direct reads, which cost about 60 |
| Switches and wake-ups, on all threads | 490 | Moving bytes within computing turns, which was not built |
| Copies in and under rustls | 360 | Only a record layer of our own |
| AES | 340 | aws-lc |
| All else | 550 | |

| Tried or read | Finding |
|---|---|
| rustls' unbuffered API | By its source, it copies twice on each side. The buffered one copies once to send and, with our buffer under it, three times to receive. Not built |
| aws-lc | It builds with a C compiler alone, in 100 CPU seconds. Sealing a GiB took 104 ms against ring's 142 to 159, which is about 2.5% of a job with parity. But its first random number took 32 to 35 ms, which would nearly double a tiny job's command. `AWS_LC_SYS_NO_JITTER_ENTROPY` at build time should end that, and was not tried. Not adopted |
