# Shared reading

**Problem.** A cold scan took 3.2 times its disks' limit at any speed of link, because each of three voters read its own copy.
[The first scheduler](#the-first-scheduler) for sharing that reading still took 2.1 to 2.3 limits on the rig's `even`, and a cumsum read 1.4 sources where links could have spared it all but one.

**State.** [The supply](supply.md) has replaced the agenda, which is last at 465f5b50. Sharing is on. The hidden node flag `--sharing never` turns it off. With `--sharing always` small and cached jobs share too, as they do in the simulator's seeds from 1,000,000,000 on.

## The agenda

The first scheduler gave each stretch to whoever came first, and knew only of the four passes that were running. But a node has about eleven shards, so a brick's voters seldom run it at the same moment.
One read the whole brick, and the others later had nothing to do but take it. Their disks then had spare time, and could spend it only on reading the same bytes again.

So a brick's stretches are now dealt out among its voters, and each is the referee of its own third, which it claims without a message. One task for each run (`sharing/agenda.rs`) sees every pass, also those that wait for a turn.
Spare time on the disk goes first to stretches that nobody has claimed, then to the node's own third of later bricks, and only then to a second reading. The link likewise takes early what later passes will need.
A stretch is 1 MiB of cells, so it has the same name however each copy is compressed, and a node that has no copy can name it.

**One rule says when to share:** while the cores have been less than nine tenths as busy as the disk, over the last 0.2 s and [with the cost of sharing counted](#fast-disks), or a disk of under 100 MB/s has been busy for 60% of that time. It is applied at every read. A brick that is cached, a small job and a lone copy never come to the agenda.

**Memory.** Early stretches have budgets of 3/32 of `--memory`. The shelf takes an eighth for each of up to three runs, but past a sixteenth only what no budget has handed out.
A node's peak was 200 to 335 MiB of 512 in one scan, and 472 and 537 with four jobs.

### What it gains

These are multiples of the limit on the rig at full size, with a 64th of each output checked. **Each is one run,** of one of several builds, and none was timed in turn with the first scheduler.
The machine's load was 12 to 130. At 225 to 300, or with a debug build at about 140, the three scans took 2.3 to 4.9 limits on `even`.

| | `thin` | `half` | `even` | `fat` |
|---|---|---|---|---|
| cumsum | 2.50 | 2.17 | 1.89, 1.90, 1.93 | |
| ffill | 2.50 | | 1.86 | |
| cummax | 2.77, 2.83 | 2.63 | 1.78 when quiet; 2.28 | 1.26 with disks of half the rate; 1.31 |
| mean | | | 3.29; 5.14 in a burst of load | |

On 30 nodes a cumsum took 2.04 when the machine was quiet, and 2.83 when it was not. With four times the bytes on each of five nodes, and the same `--memory`, a cummax took **4.96 and 2.57**.
It wrote 8.3 and 4.8 outputs, and the second run counted seven substitutes, although no node had been slowed. Its median node took 2.1 limits. So the multiples have not been shown to hold at that size.

### Several jobs at once

A cumsum, an ffill, a cummax and a smoothing at half the size took 28.1 s in turn, and read 5.5 sources. Together they took 41.6 s and read 8.1, since each job saw spare time while the others filled the disk.
Now no large job reads a stretch a second time while others have a backlog, and together they took 29.1 s and read 5.8.
Both figures include two changes that were not timed by themselves. A slow disk that is busy is spared whatever the cores do, and the shelf grows with the runs. A trace of three jobs had shown
each node reading 55 to 170 MB of its 680 alone, and losing 20 to 70 to evictions.

### What each part gains

These are single runs at full size, while other work kept the machine's load between 45 and 160. Like runs differed by 4%, so smaller differences mean nothing.
Most used disks of 16 or 20 MB/s, to keep that load from setting the time. A cummax on `even` is the hardest case, since it needs disks and links to be full at once.

| Change | Job | Limits without it; with it | Sources read | Kept |
|---|---|---|---|---|
| Dealing, and early reads, against the first scheduler | cumsum, `even` | 2.15; 1.93 | 1.4; 1.06 | Yes |
| The same | cummax, `even` | 2.26; 2.00 | 2.1; 1.73 | Yes |
| Eight takes at once, two from a node, for four | cummax, `even` | 2.00; 1.92 | 1.73; 1.67 | Yes |
| The same, for four with one from a node | cummax, `thin` | 2.68; **2.77** | 2.49; 2.56 | |
| Sixteen, for eight | cummax, `even` | 1.85; 1.82 | 1.57; 1.56 | No: `thin` took 2.97 |
| Taking early | cummax, `even` | 1.90; 1.84 | 1.66; 1.56 | Yes |
| A pass waits for 30 disk tasks, not 8, before it reads for itself | cummax, `even` | 1.86; 1.76, but also 1.84; 1.85 | 1.58; 1.54 | Yes |
| Twice the room for early reads | cummax, `even` | 1.92; 2.20 | 1.67; 1.83 | No |
| Shards in rounds, in each of which no node has two | cummax, `even` | 1.84; 1.86 | 1.56; 1.58 | No, although it saved 35 MiB |
| A link that is behind takes the latest stretches first | cummax, `thin` and `even` | 2.89; 2.76, and 1.79; 1.87 | 2.57; 2.51, and 1.56; 1.58 | No |

The last two were a few lines each, and were not committed.

### Direct reads, or the page cache

A test program filled the cache from 24 files of 12 MiB in pieces of 450 kB, and read them again. These are milliseconds of CPU a GiB, in two runs.

| Read by | The first reading | Each later one |
|---|---|---|
| `sendfile` of the whole file, which copies nothing out | 99, 109 | 69, 68 |
| Plain reads on six threads | 493, 491 | 184, 204 |
| `fadvise` of each piece, and then a read | 825, 872 | 303, 330 |
| Direct reads | 190, 184 | Nothing is cached |

Direct reads with a cache of our own are the cheapest for one job. But that cache would hold about 100 MiB, where the page cache holds gigabytes, so most cached jobs would become cold ones.
So they are still used only for [a source that the page cache could not keep](cold-reads.md). Otherwise a shared stretch is read with `fadvise`, which is dear, but happens only while cores have time.
Once the cores are the limit, and the disk does over 100 MB/s, whole bricks are loaded with `sendfile`. Before that rule, a cummax's later runs on `bare` took 4.2 to 5.7 CPU seconds against 3.4 to 3.7.

Reading directly at first, and filling the cache in a second job or in idle time, was not built. The one makes a second job slower than the first, and the other reads what nobody may want.

**The price.** A job that shares leaves each node with only part of the source in its cache. In one sequence on `bare`, jobs read 2.08, 0.92 and 0 sources from the disk, against 3, 0 and 0.
So the second job on an array is slower than it was, and the benchmarks now warm a source with three jobs.

### What went wrong

- **The first rule stopped sharing when cores were two thirds as busy as the disk.** On an overloaded machine, waiting for a core counts as busy, and some nodes read a third of their bytes alone.
- **Slow writes hid spare time.** When the real disk under the rig held writes up, reads could have gone on, but the job always had a backlog. A cummax took 2.6 limits with its disks half idle.
  Disks with separate caps for reads and writes would do the same. So two reads may run whenever every pass is waiting. Its four pairs of runs were too noisy to give a figure: three were faster, and one 2% slower.
- **The probe of the page cache loaded what it missed,** so a brick that was opened often came to seem cached. It now uses `mincore`.
- **Lockstep was the wrong suspect.** Links stood idle for a job's first two seconds, but putting shards in rounds gained no time.

### Short reads made a slow disk seem fast

On some machines a cumsum on `even` read 1.5 sources and took 2.13 limits, where others read 1.0 and took 1.82. Second readings by a disk that only seemed idle were the first suspect, but a count of each read's cause found
under 30 of those in 5,000. Between 900 and 1,800 were of *preloaded* bricks, which are never shared.

A short task counts as 256 KiB in a backlog, and it counted so in the disk's rate too. Bricks that are mostly land have stretches of a few kB, so six of those made a disk of 40 MB/s seem to do 150.
In a job's first milliseconds the cores are also busier than the disk. A node that met both at once preloaded eight of its 32 bricks for good, fell behind, and then missed what the others had shelved for it.
Now the rate counts real bytes, and reading is cheap only once the cores have been half busy. These are single runs of debug builds, not in turn, with the rig on eight cores of its own and a load of 90 on the rest.

| Limits (sources read) | Before | With no second reading while writes wait | With the mend alone |
|---|---|---|---|
| cumsum | 2.28 (1.36), 2.32 (1.66) | 2.12 (1.34) | **1.82 (1.01)** |
| cummax | | 2.38 (1.63) | **1.84 (1.53)** |

With that and [fewer false verdicts](slow-nodes.md#false-verdicts-on-a-busy-machine), in one run each, a cummax with four times the bytes on each of five nodes took **1.66** limits, read 1.54 sources, and had no substitute.
A mean took 6.37 s, or 1.98 of its own limit, beside a cummax's 6.61 s. Dealing out a mean's stretches like an output's, in the order of the bricks, gained nothing: 6.68 s against 6.54, before the mend.

## Fast disks

**The rule in this section is at 6f44eddc, and 26f8e2b1 removed it.** On a quiet machine, a cummax on `even` took 11.2 to 11.4 s in six runs of six, and read 1.8 to 2.8 sources.
In turn with three of those, it took 6.3 to 6.6 s without the rule. On the machine where the rule was made, that mostly did not show. A brief burst of the disk probably dismisses passes, which never share again.
The rule also saved five nodes with their default threads next to nothing. A second try should let a pass come back, and be timed on a quiet machine first.

**Problem.** On one-core nodes with a fast disk, cold jobs took up to twice the CPU of 0.3.0 (985bb77), and most took longer. The nodes shared one to two sources.
The rule counted only turns on the computing threads, but sharing works on the others: of a cumsum's 4.1 CPU seconds, the async thread took 1.8 and the reading threads 0.9.

These runs had five nodes, each bound to a core, on one real disk that read about 2.5 GB/s, and 576 MiB of `ocean` cells. The builds took turns, five times each, and an eighth of each first output was exact.
Other work kept the machine's load between 60 and 150, and shared the disk. The rows are from different sittings, so each gives its medians as multiples of 0.3.0's in the same one.

| Change, each on top of the last | cumsum: time, CPU | cummax | smooth |
|---|---|---|---|
| None | 1.32, 2.0 | 1.15, 2.1 | 1.29, 1.6 |
| Each 350 to 400 MB/s at the disk counts as a busy core | 1.30, 1.3 | 1.54, 1.5 | 1.41, 1.4 |
| Passes are *dismissed* from the agenda, and read for themselves | 1.20, 1.4 | 1.32, 1.3 | 1.59, 1.3 |
| For comparison, dismissing them almost at once | 1.00, 1.0 | 1.05, 1.1 | 1.32, 1.2 |

**Not sharing was not enough.** Nodes that sent next to nothing were still slow, if they had spent the start of the job on the agenda. So a node now remembers the rate that its disk has reached, and the next job starts as the last one ended.
Only dismissed passes set that rate, and it fades as they read. A disk that was never fast is thus never trusted, and one that has become slow loses the sharing of the passes that had been prepared.
The agenda no longer preloads anything.

A smoothing was then still slower, at 2.49 s against 1.97 on a `lab` shape. A trace showed reads trickling on to its end, with the cores half idle. Bricks of under 4 MiB were not preloaded, so each probably held a core while its first read waited behind the writes.
In 0.3.0 the pass for the halos had loaded them all. The least size is now 256 KiB, and the kernel may read ahead in a rim's file. Those two were timed only together.

| Seconds (CPU seconds), as medians of five | 0.3.0 | b2ca3127 | With all of these |
|---|---|---|---|
| `lab` shape, 938 MiB: cumsum | 1.28 (3.4) | 1.42 (4.9) | 1.27 (2.8) |
| smooth | 1.25 (3.2) | 1.62 (4.9) | 1.25 (2.7) |
| `wide` shape, 576 MiB: cumsum | 0.58 (1.2) | 0.85 (2.5) | 0.64 (1.1) |
| ffill | 0.77 (1.1) | 0.72 (2.2) | 0.71 (1.0) |
| cummax | 0.51 (0.8) | 0.59 (1.9) | **0.61** (1.0) |
| smooth | 1.22 (2.0) | 2.09 (3.2) | **1.62** (2.0) |

The last build had no link-time optimisation. Its worst runs were 1.49, 1.45, 0.91, 1.43, 0.90 and 3.30 s, and those of 0.3.0 were 1.50, 1.48, 0.99, 1.23, 0.59 and 1.30.
So the CPU is back to 0.3.0's, but **the time is shown to be so only on the `lab` shape.** A node's first cold job still starts by sharing.
On the rig's `even`, one run of each in turn with b2ca3127 took 1.29 limits against 1.27 for a cumsum, 1.83 against 1.86 for a cummax, and 1.50 against 1.46 for a smoothing, and sent the same bytes.

The 350 MB/s is from this machine, where a node that shared on one core moved 240 to 330. The rule takes each of `--threads` for a core, so nodes that have fewer real ones share too much.

### The second try

Each run now measures its disks afresh (`sharing/thrift.rs`), in samples of 8 MiB or half a second of work. Above 75 MB/s for each core, its passes leave the agenda and read as they do with sharing off.
Nothing is remembered between runs, and the bricks that follow a slow sample share again, so a burst costs only the bricks that were open. A link that brings under an eighth of the disks' rate is left alone for a while.

These are cumsums with copies on `bare`, in turn on a quiet machine, with twelve nodes on one real disk.

| | Seconds | CPU seconds a GiB | Sources read |
|---|---|---|---|
| Before (4c1058e4) | 2.6, 2.5, 2.5 | 11.6, 11.2, 11.2 | 1.0 |
| With the rule (465f5b50) | 3.3, 3.0, 2.8 | 9.1, 8.7, 8.2 | 3.0 |
| Sharing off | 3.1, 2.8 | 8.2, 8.0 | 3.0 |

So it saves a quarter of the CPU, and is within a tenth of sharing off, since a run shares until its first sample ends. **But it takes a fifth longer there,** because that one disk was the limit and 32 cores had time to spare.
The limit for each core is a choice between the two. A cummax on `even` took 6.6 s against 6.3 in one run. `flash` was timed only on a busy machine, where the CPU was too noisy to compare.

A limit of 100 MB/s a core was tried first. Twelve nodes on one real disk saw about 105 each, and still sent 0.63 sources: 4.9 CPU seconds a GiB, against 2.4 with sharing off.
Passes at first left the agenda for a slow link too. On the rig's `flash` a cummax then took 14.7 s against 11.6, in one run on a busy machine, probably because reading tile by tile holds a core while a slow disk works.

## What to do next

A mean still reads 1.75 sources, where 1.5 would balance disks and links. Its idle disks race the link, and its first three turns go to whichever bricks open first. Reading later stretches instead of racing was tried
only while the rig's cores were starved, so it has no figure.

1. **Fill the links.** In a cummax on `even` they carry about four fifths of their rate, and light nodes finish a tenth before heavy ones. A reader could serve the taker that is furthest behind first.
2. **Race the link less on `thin`.** About 30 of a node's 80 MB of takes were also read by its disk, and halos share that link. The number of takes should follow the link's measured rate.
3. **Steer a second job to what is cached.** `File::seems_cached` could take a range, and a cached stretch be claimed at once.
4. **Try spinning disks.** Skipping two stretches in three may cost them as much as reading on. Dealing several in a row would mend that, but the rig has no seek time to show it.
5. **Move the scrub and served tiles to stretches.** The prefetching in `real/stream.rs`, and lending cores, could then go.

## The first scheduler

It is at fd4834d, and bba3ead removed it. This part describes it as it was.

A pass's tiles are cut into *stretches* of up to 640 KiB as stored, and twelve are on their way at once.

| Who reads a stretch | Judgement |
|---|---|
| A fixed voter, which reads it when first asked | A node that is behind, or whose disk is slow, still reads a third, and the others wait for it. Not built |
| Whoever comes first, and tells the others | It needs no round trip, but voters that are level would often both read. Not built |
| **Whoever first claims it from a referee** | The node that is ahead does the reading, so it falls back without ever waiting. Serving touches no disk. It costs two small calls for each stretch that is taken |

The reader leaves the bytes on a *shelf* of an eighth of `--memory`, until both takers have them or they are the oldest there. That is on top of the other budgets, and a cumsum's peak rose from 140 to 230 MiB.
A taker waits for a turn on its link and for spare time
on its own disk, and uses whichever comes first. It checks each tile against its own index, and reads its own disk if the tile is wrong, missing or late.
Every node gives turns to its bricks in the same order, the *lineup*.

A stage shares only if three direct reads of 1 MiB each come slower than 50 MB/s a core, and never a brick that is cached. Sharing pauses after a pass that left the disk idle for half its time.
That pause has not been measured by itself.

### What it gains

These are seconds on the rig at full size, with the sources read in brackets. A 32nd of each output was exact, and eight rows of each mean agreed with NumPy. Other work kept the machine's load between 60 and 320,
and **most cells are one run**. The column for no sharing has the manual's earlier figures, apart from the 22.0 and the 25.8. Only those and the 17.7 were timed in turn, at the highest load.

| Job | No sharing | `thin` | `even` | `fat` |
|---|---|---|---|---|
| cumsum; its limit is 6.28 | 19.9, 22.0, 25.8 (3.1) | 18.7 (2.4), **33.9** (2.2) | 13.1, 13.3, 17.7 (1.4) | 12.1 (1.03) |
| cummax; 3.62 | 12.5 (3.1) | **13.3** (2.7) | 9.5 (2.1) | 6.0 (1.3) |
| smooth; 7.00 | 31.2 (6.0) | **43.2** (6.0) | 25.3 (4.1) | |
| mean; 3.21 | 11.8 (3.0) | **27.4** (2.5) | 9.8 (2.2) | |

The 33.9 and the 27.4 ran while five rigs shared the machine's one real disk, and were not repeated. Small jobs beside large ones, ffill, `half` and a slow disk were not measured.

#### On a quiet machine

These are seconds at 78c6a8e with sharing on, in three runs, with only these two rigs running. An eighth of each main job's output was exact.
They were not timed in turn with sharing off, whose figures are in [the manual](../docs/performance.md).

| | cumsum | ffill | cummax | smooth | mean |
|---|---|---|---|---|---|
| `even` | 15.7 13.3 13.5 | 17.3 14.5 15.5 | 8.2 7.8 8.2 | 23.3 24.6 24.7 | 8.6 8.1 8.2 |
| `thin` | **24.1** 18.5 18.2 | 19.5 19.7 19.1 | 11.0 10.2 10.2 | 30.5 29.6 29.6 | 10.1 10.1 10.7 |

No median on `thin` is now slower than without sharing, so load probably caused most of the losses above. One cumsum was still a quarter slower.

### What each part gains

These are single runs at a quarter of the size and rates: `--shape time=256,depth=12,lat=192,lon=320 --disk 10`, with bricks of 4 MiB, stretches of 200 kB and a shelf of 16 MiB.
That shape takes its carries from the tree. Each row after the second changes one thing in it.

| | cumsum, `even` | cumsum, `thin` | cummax, `thin` |
|---|---|---|---|
| No sharing | 21.2 (3.5) | 21.2 | 13.0 |
| Four turns on the link; a taker uses its disk only when that is idle | 13.2 (1.40) | 19.4 | 13.1 |
| A taker never uses its disk | 17.2 (1.21) | | |
| It uses its disk when that has one task left | 13.4 (1.49) | 16.5 | 10.5 |
| No lineup | 14.2 (1.47) | | |
| A shelf four times as large | 13.2 (1.39) | | |
| Two turns on the link; eight | 13.1; 13.8 | 18.2 with two | 12.3 with two |
| Three claims at once, and not six | 13.8 (1.49) | | |

With the fourth row's settings, two nodes killed after 5 s gave 19.9 s against 26.0 without sharing. A disk that stalled gave 32.2 against 30.7.

At full size a write is 2 MiB, and the fourth row's rule took 15.1 s on `even` against 13.7. So the disk now has spare time when its one task is under 1 MiB, which took 13.0 against 13.4.
On `thin`, a cumsum took 19.9 s with four turns on the link, 18.7 with two, which were kept, and 18.2 with one. Stretches of half the size gave 18.2, but did nothing for cummax.
Seven passes at once, in place of four, gave 12.8 on `even` against 13.0.

### What went wrong

- **A busy disk is not reason enough.** At first any cold, large job shared. On `bare` that took about 7 CPU seconds a GiB against 3 to 5, and at full size 4.4 s against 3.7. Hence the timed reads.
  With them, at a quarter of the size, cold runs took 1.2 to 2.0 s against 1.0 to 2.7, and warm ones 1.2 to 3.5 against 1.0 to 2.3. That is too noisy to show a loss of 5%, and other work made some nodes find the disk slow.
- **Two hints never reached the file.** The wrapper that names files in errors left them to the trait's defaults. Cached bricks were shared, and the kernel read a fifth more than was asked, which the rig refused.
  A lint now denies that. Only the table of gains, apart from its 18.7 and 13.1, and the runs with timed reads came after the fix.
- **The simulator reads more than expected:** 1.67 copies, where the first guess for its test was under 1.6. Its bricks are one stretch each, so a disk often has spare time. The test asks for under 2.
