# Nodes with many cores

**Problem.** On [twelve machines of eight cores](where-the-time-goes.md#twelve-machines-of-eight-cores), a cold cumsum took 5.4 to 6.8 CPU seconds a GiB, where machines of two cores took 1.7. Its cores were two thirds idle.

## The cause

Three rules went the other way on those machines, and each added to the next.

- **Local carries want 15 columns on a node of eight cores,** and each node had ten. So the scan used the tree and [its queue](loaded-bricks.md).
- **The queue's head grew with `--memory`.** It was 85 bricks of a node's 200, where two cores have 21. All of those were pinned as the job began, before the disks had proved fast.
- **The source fitted in half the memory,** so it went through the page cache. A pin is then a second copy of the same bytes, in fresh pages, and six threads made all of them.

One node with `--copies 1 --threads 8 --memory 8GiB` shows it, on an `ocean` of 8192 x 256 x 480 cells, which has the same bricks and ten columns.
Each change was a switch in one build, and the machine's load was about 100. These are CPU milliseconds a GiB for one vote, in two rounds.

| | All | The threads that read ahead |
|---|---|---|
| As it was | 1,830 2,620 | 891 1,229 |
| **No pin behind the page cache** | 1,090 1,010 | 59 48 |
| No queue at all | 1,030 1,310 | 43 51 |
| Local carries | 1,760 750 | 51 40 |
| Direct reads | 1,710 970 | 629 144 |
| Direct reads, and **a head of 20 bricks** | 1,280 1,090 | 232 48 |
| Direct reads, and local carries | 920 750 | 152 59 |

Three votes' pins are thus 2.7 to 3.6 s a GiB. The runs differ so much because a fresh page costs several times more if the host of the virtual machine has taken it back.

## What changed

A brick that a node reads alone, and through the page cache, is loaded there and not pinned. The queue's head has at most 1 GiB of cells, or two bricks for each core. Nodes of up to 2 GiB keep the head that they had.

In turn on that node, the cumsum took 3.97, 3.59 and 2.05 s before, and 1.98, 1.72 and 1.64 after. Its CPU went from 2,140, 1,100 and 1,190 to 820, 800 and 770. A quarter of one output was compared, and was exact.
A job's `bytes_read` now counts a third of such bricks twice, since it includes what the cache answers. The rig has no page cache, so it pays for those.

## On the twelve machines

The same switches then ran on twelve such machines, with the whole 39 GB, in two rounds. Runs were cold, and up to 0.6% of an output was compared and exact. The samples of eight of the twelve cumsums were too small to show, at 0.00%.
*Alone* makes every node take its disks for fast from the start.

| cumsum | Seconds | CPU s/GiB | GiB sent | The disk was busy |
|---|---|---|---|---|
| As it was | 5.8, 9.0 | 4.7, 6.2 | 1.1, 4.0 | 69%, 66% |
| **The two changes** | 4.5, 4.7 | 3.1, 3.0 | 1.0, 1.2 | 76%, 70% |
| With those, alone | 3.7, 3.9 | 2.7, 2.8 | 0.2, 0.2 | 76%, 80% |
| With those, and direct reads | 3.4, 3.7 | 2.1, 2.2 | 0.5, 0.5 | 78%, 77% |
| Local carries, alone | 3.6, 4.7 | 2.2, 2.3 | 0, 0 | 82%, 78% |
| Local carries, and direct reads | 3.3, 3.6 | 1.8, 1.8 | 0.3, 0.2 | 87%, 79% |

| smooth | | | | |
|---|---|---|---|---|
| As it was | 10.0, 8.1 | 6.3, 5.3 | 3.1, 2.7 | 70%, 73% |
| Alone | 5.5, 5.8 | 3.7, 3.9 | 1.4, 2.8 | 78%, 76% |
| Direct reads | 5.0, 5.0 | 3.2, 3.3 | 1.0, 1.0 | 84%, 88% |

**The first guess from these was that the page cache is too slow, and that nodes shared their reading over thin links.** But *alone* uses the cache too, and the smoothing's extra bytes went to its five or six substitutes.
What differs is when bricks start to load. A node opens about 110 as a job starts, before it has judged its disks, and each gets a window. Once the disks prove fast, all should be loaded ahead.
But a window that gave way returned before it asked for that, so each brick began to load only when its pass had a core. The median node read until 5.5 and 7.1 s, and alone until 2.9 and 3.1.

That order is mended. A fast disk is also judged again only after half a second, since its sample of 8 MiB lasted 4 ms, and any pause could end the verdict.
Five local nodes on one busy disk showed no gain from these two: a smoothing took 2.9, 4.0 and 2.8 s before, and 3.1, 3.1 and 4.3 after.

Twelve other such machines then ran 37609017 in turn with 0.5.0, twice each, and up to 2% of an output was compared. A mean took 2.8 and 2.9 s, against 8.7 and 9.7. A smoothing's two runs had a mean of 7.0 s, where 5.6 was expected.
The other times were lost, since the machines were given back before the whole output had been fetched. So the mend of the order is still unconfirmed. Disks were 66% to 85% busy, and cores 61% to 72% idle.

| Not done | Why |
|---|---|
| Direct reads for every cold source | They save a further tenth of the time, and a sixth to a fifth of the CPU. But nothing would ever be cached, and every later job would be cold |
| Local carries with ten columns on eight cores | They save a sixth of the CPU and no time, and one run had a tail of a second. A node of 32 cores would need the tree in any case |
| More threads for each disk | Not tried. The last nodes' disks were already 90% busy |

## Sharing on slow disks

On the rig's `half` and `thin`, with disks of 20 MB/s, scans had become up to 10% slower than in 7232c914, and smoothings up to 19%. Traces of each node showed two causes.

- **Halos made a link seem slow.** They fill it first, so it brought few stretches, and two nodes of twelve stopped sharing for the rest of the job. The verdict now counts all that arrives.
- **A run's first bricks were read alone,** and links stood idle for up to three seconds. The disk holds up nothing when the first windows are filled, and that decided all their stretches. Each now waits until the disk is the limit, or runs short of work.

These are single runs at a load of 50 to 240, in seconds, with the sources read in brackets. Each had a new source, of which about a 64th was compared. The two changes were not timed apart.

| | Before | After | 7232c914, on quieter cores |
|---|---|---|---|
| smooth, `half` | 20.8 (2.3), 21.8 (2.2) | 18.7 (2.1) | 17.1 to 17.9 (1.8) |
| smooth, `thin` | 26.5 (3.3) | 23.6 (2.8) | 22.1 to 23.0 (2.6) |
| cumsum, `half` | 15.2 (1.8), 15.6 (1.9) | 14.8 (1.8), 15.0 (1.8) | 13.6 to 14.4 (1.5) |

**A cumsum is still about 6% slower.** Its links carry about 7 of their 10 MB/s, where the agenda's carried 8.5, since that took stretches for passes which had no turn yet.
Three more turns, four or twelve more stretches on their way, and an earlier start for each window gave 14.4 to 18.3 s, which the load explains as well as they do.

## What stands between the data path and its targets

**CPU.** The aim is 0.45 of 7232c914's CPU a GiB with copies, and 0.55 with parity. These are seconds a GiB at c0a830c6, before this page's changes, for twelve cold nodes on one real disk, in two turns.

| | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|
| Copies, 7232c914 | 7.3, 6.6 | 6.7, 6.3 | 6.1, 5.4 | 11.3, 11.5 |
| Copies, now | 4.6, 4.3 | 4.3, 3.2 | 3.7, 3.1 | 7.7, 8.5 |
| **Ratio** | **0.64** | **0.58** | **0.59** | **0.71** |
| Parity, 7232c914 | 7.6, 7.2 | 7.8, 6.3 | 6.0, 5.4 | 11.2, 10.8 |
| Parity, now | 6.0, 5.3 | 5.8, 5.2 | 4.9, 4.6 | 9.1, 8.2 |
| **Ratio** | **0.76** | **0.78** | **0.83** | **0.79** |

All eight miss. This is one vote's profile on the node of eight threads, in milliseconds a GiB, from single runs on a busy machine.

| | Computing, user | Computing, kernel | Reading ahead | Writing | Messages | Files | All |
|---|---|---|---|---|---|---|---|
| cumsum, through the page cache and the tree | 400 | 149 | 53 | 24 | 80 | 0 | 800 |
| cumsum, direct and with local carries | 347 | 0 | 27 | 32 | 70 | 24 | 560 |
| smooth, direct | 643 | 19 | 118 | 64 | 139 | 11 | 1,080 |

The whole includes threads that ended during the run. In the smoothing's samples, the vector code of the codec, the kernel and the hashes has 47%, and switching threads about 11%. No other function has 2%.

1. **The codec, the kernel and the hashes** are about half of each vote. Only [another format](dense-tiles.md#what-stands-in-the-way) would cut that.
2. **The page cache** adds a sixth to a quarter to a cold job. Its pages must be zeroed and copied out, and in a virtual machine fetched from the host first.
3. **Each sent byte** passes through TLS, TCP and a message thread at both ends. That is why parity and shared reading gained least: [moving bytes inside computing turns](supply.md#what-to-do-next) was never built.

**Throughput for each core.** The aim is that a node keeps 80% of it from two cores to all. One node with one copy ran on a memory disk, on a quiet machine of 32 virtual cores, at b0094273. The source was a cached `ocean` of 14.6 GiB.

| Threads | 2 | 8 | 16 | 32 |
|---|---|---|---|---|
| cumsum, seconds | 3.30 | 1.29 | 0.77 | 0.59 |
| The same for 7232c914 | 5.7 | 1.75 | 1.06 | 0.86 |
| smooth, seconds | 5.0 | 1.95 | 1.21 | 0.89 |
| The same for 7232c914 | 7.2 | 2.3 | 1.35 | 1.2 |
| **The cumsum's GiB/s for each thread** | 2.21 | 1.41 | 1.19 | **0.77, or 35%** |
| The cores that it kept busy | 2.9 | 8.8 | 16.5 | 26 |
| Its CPU milliseconds a GiB | 655 | 775 | 869 | 1,059 |

**That misses too,** and 7232c914 kept 41%, although it is slower at every count. Three factors multiply to the 35%.
Two threads borrow nearly another core for writing and messages, which 32 cannot, and that alone leaves 69%. A GiB costs 1.6 times the CPU on a full machine, where a cipher that touches no memory costs 1.2 times.
And six cores stand idle, in a job of 0.6 s. That run was not profiled, so a lock or the memory's bandwidth may be in the second factor.
