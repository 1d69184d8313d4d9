# Sharing a disk

**Problem.** With 8 nodes on one disk, small jobs' p95 was 26 ms alone and 1,156 ms beside a whole-array cumsum. A disk
serves requests in order, and a small job makes about twenty, one after another: two catalog writes, a brick, a page and
their folders, each with its inode and a flush. Every one waited behind sixteen 2 MiB writes.

Figures are from a quiet 32-core VM with one virtual disk (ext4 with `discard` and no journal). Times are milliseconds at
p50, p95 and p99, and each is one run unless several are listed.

## What the disk does

A probe in C wrote 16 MiB files directly while another thread did a small job's writes. Two runs each.

| Writers × size | MB/s | A new file's sync, median |
|---|---|---|
| none | | 0.4, 0.4 |
| 16 × 2 MiB | 4,381, 2,336 | 24, 59 |
| the same, in the idle I/O class | 3,243, 2,070 | 10, 20 |
| 8 × 1 MiB | 2,194, 1,949 | 14, 17 |
| 8 × 512 KiB | 2,089, 1,724 | 7.4, 9.2 |
| 8 × 256 KiB | 1,921, 1,520 | 5.4, 6.3 |
| the same, preallocated | 1,625, 1,579 | 5.2, 6.4 |
| 8 × 128 KiB | 1,598, 1,358 | 3.4, 3.4 |

- **Smaller writes cannot win.** A queue short enough for twenty waits costs a third of the disk or more. So pacing by delay,
  which can only choose a row of this table, was not built.
- **I/O priority** helps only while requests wait in the kernel, and not enough. **Preallocation** did nothing.
- **Deleting is as bad as writing.** Discards ran at 4 to 12 GB/s, and eight deleters held a sync for up to 120 ms.
  Truncating in steps of 1 MiB cut that to 5 to 11 ms, at about a third more time. It was left out: after a power cut, a name
  could return for a file that had been cut short.

## The choice: pause, and do not slow down

Small jobs are in flight for a small part of the time, so bulk work stops for them and otherwise runs as before. A small job then
waits for the queue to drain once. A keeper with a small stage, or a voter with a log write, declares a *rush*. Nodes in
sibling folders see it through an advisory lock on their parent (`platform/real/windows.rs`). Large writes and deletions take
turns that are shared between users and jobs as cores are, and each waits out a rush for at most six times its usual length.

`wide`, 10 jobs a second, 200 jobs, at 1d861aa. Alone, the small jobs' p95 was 31 to 39.

| Patience | Writes at once | Small jobs | The cumsum, alone and beside (s) |
|---|---|---|---|
| none | 2 a node | 257, 358, 429 | 1.86, 1.81 |
| none | 2 on the machine | 55, 93, 108 | 2.64, 2.35 |
| **4x** | **2 a node** | **26, 45, 90** | **2.00, 2.10** |
| 4x | 1 a node | 24, 57, 91 | 2.11, 2.14 |
| 4x | 4 on the machine | 27, 71, 95 | 2.15, 2.42 |
| 16x | 1 a node | 24, 35, 55 | 2.33, 2.68 |
| 16x | 3 on the machine | 21, 34, 46 | 2.43, 2.69 |

A limit for the whole machine slows the large job even alone, and was removed in b9b5e1f.

The first row is already three times better than before, so **the queue of writes was only part of the cause**. Deletions and
each brick's last write had skipped the limit, a small job's own full buffers had waited for it, and a large job's drafts could
hold all of a node's buffers. These were changed together, and not timed apart.

## A node's own slow disk, and reads

These runs gave each node an **emulated** disk of 200 MB/s that serves in order, with 256 MiB of input a node and 10 jobs a
second. No real capped disk was tried.

| Source | Bulk work | Small jobs alone | Beside the cumsum | The cumsum, alone and beside (s) |
|---|---|---|---|---|
| cached | never pauses | 20, 35, 61 | 218, 290, 313 | 1.62, 1.64 |
| cached | writes pause | 19, 63, 72 | 60, 113, 151 | 1.76, 1.93 |
| from the disk | writes pause | 30, 56, 66 | 167, 602, 687 | 3.13, 3.57 |
| from the disk | writes and computing turns pause | 27, 55, 66 | 139, 487, 607 | 3.05, 3.75 |
| from the disk | reads pause too, as below | 18, 24, 29 | 114, 175, 199 | 3.02, 3.37 |

In the last row the small jobs read through the page cache, and in the two above it they did not.

Separate disks drain separately, so a job waits up to three times: for its submission, its bricks and its commit.

Holding back a large job's turns on the cores did little for reads, because each brick had already asked for 32 tiles, and the
threads that waited for them held every core. So a one-core node now has six reads ahead at the disk, which pause like writes,
and a thread that waits for one lends its core. Reads that fill the page cache are the kernel's, and only the pause in
computing restrains them. That pause applies only while bulk tasks take over 8 ms, since it idles cores too. On the shared disk
at 40 jobs a second, with the threshold at 5 ms, it took the small jobs from 24, 55, 94 to 20, 39, 52.

## Before and after

`halocline bench day --preset wide --seed 7` on 8 local nodes, with and without this work and the shorter path in
[small-jobs.md](small-jobs.md), taken in turn. The runs are short: 170 jobs beside the cumsum, and 80 alone.

| 10 jobs a second | Small jobs alone | Beside the cumsum | The cumsum, alone and beside (s) |
|---|---|---|---|
| before | 15, 29, 39 | 455, 998, 1,220 | 1.62, 1.58 |
| after | 15, 19, 23 | 21, 45, 64 | 1.86, 2.01 |
| before | 17, 23, 26 | 748, 1,147, 1,328 | 2.07, 2.12 |
| after | 15, 20, 22 | 23, 43, 65 | 2.37, 2.29 |
| before | 16, 28, 30 | 502, 1,266, 1,403 | 2.12, 1.93 |
| after | 15, 21, 23 | 22, 51, 68 | 2.16, 2.48 |

| After, jobs a second | | | |
|---|---|---|---|
| 100 (700 jobs) | 16, 25, 29 | 20, 54, 97 | 2.38, 6.26 |
| 250 (1,200 jobs) | 22, 47, 68 | 45, 317, 402 | 2.23, 6.25 |

**Costs.**

- The cumsum alone was 15%, 14% and 2% slower than in the run before it. The disk drifted by 30% over these runs, so that is
  neither proved nor ruled out. Fewer requests now wait at the disk, and the probe's deepest queue was its fastest.
- The large job pays for every rush. It was 29% slower at 40 jobs a second, and 2.6 times at 100.
- Jobs of 1 to 10% are bulk, and pause too. They gained little: the slowest of about four took 1.1 to 1.2 s, and 1.3 to 1.7 before.

## A disk that is throttled, and not slow

With 12 VMs' disks held to 200 MiB/s, small jobs took 31, 52, 84 ms alone and 113, 178, 187 beside a cumsum (one run of 200 jobs, after a99bdd4's changes).
A log of slow calls showed that such a disk does not serve in order at an even rate. The slow large writes took 68 ms at the median and 92 at most, and
small writes, syncs and even `mkdir` on that node ended together with them. That fits a quota which is refilled every 100 ms: the large job spends it at once, and everything
waits for the next. Pausing cannot help, since the quota is gone before the small job arrives.

Only keeping bulk writes below the cap would. That means learning the cap, and telling it from a disk that is shared or a core that is busy, where
holding back costs the large job and gains nothing. It was not built.
