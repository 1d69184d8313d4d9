# One reading for a scan's totals and its output

**Problem.** With shared reading, a cumsum on [the rig](rig.md) read 1.4 copies of its source, but 2.8 on the long axis and 2.7 along longitude. There the scan crosses bricks, so one replica
reads each brick for its total. It [kept those tiles](readings.md#a-scans-totals) for itself, and the other two voters came later and read again. Chunks that are cut into pieces had no queue at all.

| Option | Judgement |
|---|---|
| Whole columns | Not built. It cannot serve both time and longitude, and [its other costs](readings.md#a-scans-totals) stand |
| Totals stored with the source | Not built. Along longitude one kind of total is a fifth of the stored brick before compression, and none serves a selection or a computed input |
| The summariser keeps the brick, and serves the others from it | Not built. It needs a third of the memory, but fixes who reads, and does nothing for witnesses |
| **Every voter loads the brick once, and all its passes use those tiles** | Kept (`worker/exchange/queue.rs`, 1852038). It needs nothing new of shared reading, and a borrower also takes each tile only once |

The first two can at best match a scan that needs no totals. The deep array's cumsum is one, and took 1.89 limits where the long axis now takes 1.80. So neither had anything left to gain.

## No circle of waits

A total waits for its brick to be loaded, and room for that comes only when earlier outputs end. The first queue proved this safe for one scan in one direction, and stood aside for all else.
Now a summary waits only while its node has work that is sure to end. An idle node lets one summary overtake and read for itself, which uses a disk that had nothing to do.
Waiting 0.3 s or 1 s before that, in place of 2 ms, gave 12.9 s against 12.7 on the long axis and 14.5 against 15.2 along longitude.

## What it gains

These are multiples of the limit on `even`, with sources read in brackets. **Each is one run of a debug build,** at a load of 40 to 160, and they were not taken in turn.
Only the first column's answers were checked. The simulator's tests check the others' code against the reference.

| | 542b0b4 with sharing | Loaded bricks alone | With the read scheduler too | The same on other links |
|---|---|---|---|---|
| Long axis, cumsum | 3.83 (2.8) | 1.94 (1.55) | 1.80 (1.23) | `thin` 2.49 |
| Long axis, cummax | | 1.97 (1.87) | 1.84 (1.67) | `fat` 1.70 |
| Long axis, along longitude | 3.12 (2.3) | 2.03 (1.38) | | |
| Long axis, ffill, smooth and cumsum | | | 2.29 (1.73), with rims | |
| Deep, along longitude | 3.47 (2.7) | 2.35 (1.70) | 2.40 (1.34) | `thin` 3.60 |

Loaded tiles take a quarter of `--memory`. That is about a third of a node's share on the rig. **An array four times as large was not run.** In the simulator, with room for 8 of a node's 110 bricks,
each voter reads each brick once. The long axis with `--memory 128MiB` and bricks of under 9 MB stood in for a larger array, in an optimised build, with answers checked.
The readings held up better than the times, which a load of 230 to 270 may explain:

| cumsum | ffill, on `half` | The chain | Along longitude |
|---|---|---|---|
| 2.94 (1.58) | 2.43 (1.50) | 2.70 (1.95) | 2.83 (1.72) |

**It costs CPU.** On a quiet machine with fast disks, a cold `lab` cumsum on one-thread nodes went from 1.70, 1.67 and 1.81 s to 1.87, 2.02 and 2.46, over commits that include this one.
So a node loads nothing while its cores are the limit and its disk is fast. In a debug build at a load of 150, CPU seconds a GiB were:

| Always loading | Only when the disk is the limit | The queue, but no loading | No queue |
|---|---|---|---|
| 10.0 6.7 8.2 6.9 | 6.6 6.9 8.9 7.2 | 6.4 6.6 6.0 6.9 | 6.3 5.3 6.7 6.3 |

The rule does stop the loading, since its runs read 3.9 copies or more against under 3.5. But these runs are too noisy to show that it wins the CPU back.

## Pieces of a chunk

Sums within a chunk are sequential, so each piece needs the total of the one before, its *seed*. Loading ahead takes the reading off that path, and leaves a pass in memory and about 1 MB on the link.
Columns start at intervals, so that their bricks do not all fall on the same few shards. Seconds along longitude on `thin`, in one run each:

| | Seconds | Sources sent |
|---|---|---|
| One column under way for each node | 23.3 | 1.24 |
| **The summariser fetches its seed once** | 23.4 | 1.02 |
| And the other two voters wait until it has that | 26.1 | 1.00 |
| And **four columns for each node** | 20.1 | 0.99 |

The wait was a few lines behind a switch, and was dropped. On `even`, one column and four took 15.8 and 16.2 s, at a load of 300.

## A mean

Authors and witnesses now share one set of turns, in the order of the bricks' numbers. **That alone gained nothing:** 8.7 s before, and 9.7 and 8.7 after. A trace showed that the first turns go to whichever
bricks open first, and five bricks at once are all that a shelf holds. With three turns it took 8.3 s and read 2.1 copies, where a cummax takes about 7.9. At a quarter of the size five turns were better (6.6 s against 7.4,
and 8.2 for a cummax). Dealing out a summary's stretches like an output's changed nothing.

## Checkpoints

A cumsum of 256 steps wrote 3.4 outputs, since every brick was the array's last and left a checkpoint. Stored totals are now compressed, which took the scan along longitude from 3.52 outputs to 3.13.
A large job on an array of under 512 steps leaves no checkpoint until it is rerun, which brought the cumsum to 3.00. Its first rerun therefore reads the last brick again.

## What to do next

1. Time these in turn on a quiet machine, with an array four times as large, and with `--fault slow-disk`. A slow summariser holds up every later brick, though any voter that has loaded the brick could answer.
2. Let a stencil's boundary pass wait for the load too (`Exchange::open_in_turn`), for halos that rims do not serve.
3. Hold a cold reduction's first turns until its bricks have all been opened.
