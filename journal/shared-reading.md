# Shared reading

**Problem.** A cold scan took 3.2 times its disks' limit at any speed of link, because each of three voters read its own copy.

**State.** It is built, and is **switched off**. It takes a third off a cumsum on the rig's `even`, and halves a cummax on `fat`, but it can slow a job on `thin`.
The hidden node flag `--sharing when-useful` turns it on. With `--sharing always` small and cached jobs share too, as they do in the simulator's seeds from 1,000,000,000 on.

## The design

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

## What it gains

These are seconds on the rig at full size, with the sources read in brackets. A 32nd of each output was exact, and eight rows of each mean agreed with NumPy. Other work kept the machine's load between 60 and 320,
and **most cells are one run**. The column for no sharing has the manual's earlier figures, apart from the 22.0 and the 25.8. Only those and the 17.7 were timed in turn, at the highest load.

| Job | No sharing | `thin` | `even` | `fat` |
|---|---|---|---|---|
| cumsum; its limit is 6.28 | 19.9, 22.0, 25.8 (3.1) | 18.7 (2.4), **33.9** (2.2) | 13.1, 13.3, 17.7 (1.4) | 12.1 (1.03) |
| cummax; 3.62 | 12.5 (3.1) | **13.3** (2.7) | 9.5 (2.1) | 6.0 (1.3) |
| smooth; 7.00 | 31.2 (6.0) | **43.2** (6.0) | 25.3 (4.1) | |
| mean; 3.21 | 11.8 (3.0) | **27.4** (2.5) | 9.8 (2.2) | |

The 33.9 and the 27.4 ran while five rigs shared the machine's one real disk, and were not repeated. Small jobs beside large ones, ffill, `half` and a slow disk were not measured.

### On a quiet machine

These are seconds at 78c6a8e with sharing on, in three runs, with only these two rigs running. An eighth of each main job's output was exact.
They were not timed in turn with sharing off, whose figures are in [the manual](../docs/performance.md).

| | cumsum | ffill | cummax | smooth | mean |
|---|---|---|---|---|---|
| `even` | 15.7 13.3 13.5 | 17.3 14.5 15.5 | 8.2 7.8 8.2 | 23.3 24.6 24.7 | 8.6 8.1 8.2 |
| `thin` | **24.1** 18.5 18.2 | 19.5 19.7 19.1 | 11.0 10.2 10.2 | 30.5 29.6 29.6 | 10.1 10.1 10.7 |

No median on `thin` is now slower than without sharing, so load probably caused most of the losses above. One cumsum was still a quarter slower.
Do step 3 below first, since it may be all that the default needs.

## What each part gains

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

## What went wrong

- **A busy disk is not reason enough.** At first any cold, large job shared. On `bare` that took about 7 CPU seconds a GiB against 3 to 5, and at full size 4.4 s against 3.7. Hence the timed reads.
  With them, at a quarter of the size, cold runs took 1.2 to 2.0 s against 1.0 to 2.7, and warm ones 1.2 to 3.5 against 1.0 to 2.3. That is too noisy to show a loss of 5%, and other work made some nodes find the disk slow.
- **Two hints never reached the file.** The wrapper that names files in errors left them to the trait's defaults. Cached bricks were shared, and the kernel read a fifth more than was asked, which the rig refused.
  A lint now denies that. Only the table of gains, apart from its 18.7 and 13.1, and the runs with timed reads came after the fix.
- **The simulator reads more than expected:** 1.67 copies, where the first guess for its test was under 1.6. Its bricks are one stretch each, so a disk often has spare time. The test asks for under 2.

## What to do next

1. **Mend `thin`.** There a cummax has under 10 s of work for each disk, and takes 13. The likely cause is that a pass waits for a stretch on the link, while its disk has read all the others ahead and stands idle.
   In `Voters::get`, let the disk's spare time also race a `TakeStretch` that is under way, once the pass is waiting for that stretch. Then take fewer stretches from a link that keeps losing.
2. **Keep room on the link for halos and totals.** They queue behind stretches on the bulk channel. On `thin` a mean and a smoothing each counted about 190 hedges, and a mean on `even` 52.
3. **Time both ways in turn on a quiet machine,** on all five settings and with `--jobs day` and `--warm`. Then change the default in `local/settings.rs`, and rewrite the manual's figures and the opening of `ARCHITECTURE.md`.
4. **Lift the limit on the disk's speed.** A disk that reads over 400 MB/s never shares, even when it is the bottleneck. The choice is also made when a brick is opened, which is up to sixty bricks early.
   Making it at the first read, from how busy the disk and the cores are, would replace both the timed reads and the pause.
5. **Mind the page cache.** After a shared job each node has cached a third of the source, and nothing steers the next job's claims to the node that has a stretch.
6. **Share the other passes.** A smoothing still reads 4.1 copies, and passes for halos have no lineup. On the long axis, the pass for a total keeps its tiles for its own node alone.
