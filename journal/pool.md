# One reading of a striped source

**Problem.** Only one of a shard's three voters has a copy of a striped source. The [relay](parity-speed.md) served only outputs with parity, and only while the holder was well.
Otherwise each voter asked for itself. So a mean read its source three times. Beside a slow disk, three voters each rebuilt the same shard, and each took in nine times its bytes over one link.

**State.** [The supply](supply.md) has replaced the pool and the relay.

## The design

Every voter works out the same supplier for a stretch (`source/pool.rs`). That is a sound node with a copy, or else one of up to twelve proxies, which rebuilds it.
The supplier leaves the stretch on the shelf of [shared reading](shared-reading.md) until three have taken it. It waits for no voter, so a pass may hold a turn at summaries meanwhile.
A voter that falls further behind than the shelf holds has the stretch read or rebuilt again. The rig's shards are about 32 MB, so a substitute's stretches are still there. With far larger shards they would not be.

One proxy for a whole shard was not built. Its link would carry about 290 MB more, which alone takes 7 s.

## What it gains

These are seconds on the rig's `even`, with `--computed-source`. The builds ran in turn, and a sample of each answer was checked. Compilers shared the machine, and only the older build had link-time optimisation.

| Job | Before (85edf82c) | Sources read | After | Sources read | The target |
|---|---|---|---|---|---|
| A cumsum beside a disk at a tenth | 26.0 27.1 23.8 | 3.2 to 3.7 | 14.6 14.6 13.5 | 1.8 to 2.0 | 14.3, which is 1.7 times an earlier healthy 8.4 |
| A mean over time | 14.6 13.5 13.0 | 3.0 | 10.0 9.9 10.3 | 1.0 | One reading |
| A smoothing | 24.0 27.3 24.4 | 4.0 | 24.5 22.0 24.0 | 2.0 | **21.0, missed** |

Four more runs of the cumsum took from 14.0 to 14.4 s, so it is at its target with no margin. Its links are full for most of the job.

The mean's links need 6.9 s. They are partly idle while a node's three turns at summaries go to bricks of the same holder. More turns have not been tried.

The smoothing gains little, because its links are the limit. It sends 4.6 sources: two for the voters to cut the rims, two for the output, and the halos.
A holder could store its rims as it writes, and the keepers their hashes. That is not built.

## What failed

| Change | Without it | With it |
|---|---|---|
| A rebuilding asks the second parity only if a place fails, is slow, or takes a second (c44d4749, removed). The cumsum sent no fewer bytes, probably because most take that long on full links | 14.0 14.4 14.2 | 15.8 15.1 14.9 |
| A node's own bricks get only one of its turns, so that the mean's links start sooner | 9.5 10.6 10.9 | 12.2 10.7 12.4 |

More turns at summaries were tried for a smoothing of a striped source, on a busy machine. Six or nine more gave 2.8 to 3.6 limits in single runs with various other settings, against 3.06 with none.
That showed no sure gain, so the one line was not committed.

## Two nodes killed

Keepers and substitutes use the pool for a copied source too, once a holder is lost. A holder also waited 2 s for a dead keeper when its window filled, and now goes on once that keeper is silent.
In the simulator, that alone took a job from 3.25 s to 1.61. The rig's rows were not timed in turn, and each run lost other nodes, 4 s into a cumsum of about 8.2 s.

| | Seconds | Sources read |
|---|---|---|
| Before | 16.8 14.9 12.1 | 1.73 1.78 1.51 |
| The pool | 14.8 15.8 | 1.61 1.60 |
| And no wait for a silent keeper | 13.1 17.7 14.1 | 1.56 1.56 1.58 |

**The target of 13.1 s is still missed, and these runs show no gain in time.** The run of 12.1 s wrote 1.8 outputs, and the others 2.2. None lost its coordinator. Three causes are left.

1. **Some copies start only at the very end.** From the code, a dissolved stripe's member may go only to its source's replicas until it has a vote (`may_be_made_anywhere`), and one of those may be dead or still folding.
   A voter that has outlived the lost ones should be proof enough that the shard is harmless.
2. **Five nodes' disks fell to a tenth for about 3 s** in the runs of 15.8 and 17.7 s. That was first blamed on the dead keepers. They are probably the catalog's voters, which after each of its writes do large work
   in one lane, 128 KiB at a time. The rig adds the real disk's delay to each piece, so a busy machine makes that far worse.
3. **A new coordinator makes copies throughout.** It could take over the stripes that the workers still have.

## Other shapes

| Default settings, in limits | Before | After | The target |
|---|---|---|---|
| A cumsum along longitude | 3.04 3.02 3.23 | 2.10 2.03 2.35 | 2.28 |
| A cumsum of the long axis, one run | 1.68 | | 2.28 |
| A chain of ffill, smooth and cumsum, one run | 1.88 | | 2.52 |

The scan along longitude read 1.9 sources with parity, and many links were idle while bricks waited for their seeds. It now [keeps copies](parity-choice.md), which take twice the disk.
A mean of an array with copies took 6.0 s in one run, beside a cummax's 6.5, and read 1.7 sources.

A smoothing with parity peaked at 382 MiB with `--memory 256MiB`, and at 293 with 128 MiB, in one run each. An idle process takes about 100 of that. [Its budgets](parity-speed.md#memory) are unchanged, and the larger array was not run again.
