# One supply

**Problem.** Four mechanisms moved a source's bytes to a voter: [sharing](shared-reading.md), the [relay](parity-speed.md), the [pool](pool.md) and [loaded bricks](loaded-bricks.md). Tables did it again, with no sharing.
Between them they had six calls, three stores of stretches, and three ways to say "ask, unless silent, slow or late". A plain borrower used none of them, and asked one lender at a time.

## The design

| Part | Where, under `source/` | It replaces |
|---|---|---|
| One call, `GetStretch`, names a brick and some tiles, and the voters that will want them | `supply/mod.rs` | Claim, find, await and take; the relay's call; the pool's |
| One cache on each node keeps a stretch until those voters have it, for any job | `supply/cache.rs` | The shelf, the claims and the feed's window |
| The supplier is a function of the stretch's turn and the sound nodes that have a copy | `supply/voters.rs` | Referees, claims and the pool's ranking |
| A pass has one window of stretches, wherever they come from | `supply/window.rs` | The agenda's passes, the relay's stream and the borrower's runs |
| Turns at the link follow its measured rate, and borrowing goes first | `supply/link.rs` | A fixed count of takes |
| A loaded brick is a pin in the cache, so it serves other nodes too. A table's tiles are the same type | `open/pin.rs` | `LoadedBrick`, `FetchedTiles` |
| A stripe's voters wait for each other, by what the cache still keeps for them | `supply/lockstep.rs` | The feed |

**A stretch is named by a list of tiles, and not by a range.** Passes read a brick in different orders, and selections skip tiles. With fixed ranges, a stencil would hold many stretches at once. Pins are found tile by tile, so any order can use them.

**Reading one's own disk stays as it was.** Stretches through the page cache cost more than loading the file whole. So a window *gives way* once the disks [prove fast](shared-reading.md#the-second-try), and the pass goes on tile by tile.
A source that [bypasses the page cache](cold-reads.md) keeps its window. Its reads are then up to 24 stretches deep for each pass, land in pooled buffers, and are decoded where they lie. No core waits for them. That path has not been timed.

**Sharing has no agenda.** Each stretch of a window is a task. If it is dealt to another voter, the task asks that one to read it, and then waits for a turn on the link or for spare time on its own disk, whichever comes first.
An idle disk reads what is late. A supplier that is far behind refuses, so the voter that is ahead reads more.

## What went wrong

- **A link's turn at first included the supplier's disk.** That needed one call where there are now two. But a supplier's queue was half a second long, so the turns were all waiting, and links carried 12 MB/s of their 40.
  A cummax on `even` took 10.1 and 8.3 s, against the agenda's 6.6 and 6.8, and 15.9 and 12.1 on `thin`, against 11.2 and 10.6. Nine other settings of the turns, the window and the cache gave 6.9 to 12.9 s.
  The first suspect was a false verdict on the link, but a run without that verdict was as slow.
- **Borrowing had the same few turns as sharing,** counted in stretches. Behind slow disks that starved keepers whose holder had a slow link: 13.3 s against a healthy 7.2, in the simulator. It now has four times as many, counted in bytes.
- **The cache pushed out a stripe's stretches.** A keeper that came late had one read again, for voters that had already passed it, and then waited two seconds for them to take it.
  Such stretches now stay, and the window bounds them.
- **A disk with time to spare raced the supplier's disk,** which read 2.24 copies in the simulator. Only an idle one does now, after 0.3 s.

## What it gains

The engine's source lost about 700 lines, and six calls became one. **A cummax on `even` is about 8% slower than with the agenda,** which misses the target of no loss. It reads 1.63 sources where the agenda read 1.5, so its links are less full.

These are seconds on the rig, with `--memory 512MiB` and a 32nd of each output checked. The machine was otherwise quiet, but **three rigs ran at once** on its one disk. The old build is d0f8c0e2, or 465f5b50 where it is marked *.

| Job | Before | The supply | Sources read |
|---|---|---|---|
| cummax, `even` | 7.3, 6.5, 6.6*, 6.8* | 7.9, 7.6, 7.0 | 1.4 to 1.5; 1.6 |
| cummax, `thin` | 11.2, 11.2*, 10.6* | 11.4, 10.7, 10.3 | 2.6; 2.6 |
| cummax, `fat` | 4.5* | 4.9 | 1.01; 1.06 |
| cummax, `flash` | | 11.4 | 2.96, with 0.14 sent |
| mean, `even` | 9.8* | 6.9 | 1.3; 1.7 |
| cumsum with copies, `half` | 22.0 | 23.1 | 1.0; 1.1 |

The last row's two runs were beside a cumsum with parity on `even`, which took 18.5 s and read 1.0 sources. All three were far too slow, probably because they filled the real disk, so they show nothing.
With the first version of the supply, that cumsum took 9.6 and 7.9 s against 9.9* and 7.9*, a smoothing 16.3 against 16.6*, and a mean of a striped source 10.0 against 9.7*. The rule for a full window has changed since.
On `bare` it took 11.0 CPU seconds a GiB against 11.6*, twice. Borrowing, tables and scans that pin their bricks have been run only in the simulator's tests, and not timed.

## Crowds of readers

Clients' reads still use `GetTiles`, but a node's readers that want the same run at once share one fetch (`source/crowds.rs`). In the simulator, 5,000 readers of one cell on one node made under 50 calls, where they made 5,000.
A run is kept, for a second and within the ledger, only if a second reader came while it was on its way. A cache of everything that was read would hide a copy's damage from the next read, and be flushed by every large one.
It has not been timed on real processes.

## Two calls remain

The cache is now [in the ledger](ledger.md#making-it-a-bound), and checks read stretches too, which deleted the platform's own prefetching and its lending of cores. **`GetTiles` was not merged with `GetStretch`, and the lines hardly fell.**
The files that had 5,700 lines in 7232c914 had 6,343 before this change and 6,276 after it and the work beside it, with their tests.
The 5,700 left out tests. Counted that way, the same files had 5,707 lines and now have about 6,230, so **the target of fewer lines is missed.**
Those for sources went from 3,817 to about 3,970, and those for halos, rims and tables from 1,890 to about 2,250. Loads, margins and crowds of readers add 450 in files of their own.
A search found no dead code and about 20 repeated lines. The rest can go only with a mechanism: the second window, the second proxy or the cache of lent tiles (`source/lent.rs`).

A client's read has no index, and wants each tile's hash and box, cut to its cells. A pass has the index, and wants bare bytes that are kept for its voters. One call would need the fields and the replies of both, or a further round trip for every read.
Sending all of `GetTiles` through the disk's queue would save about 30 lines. Doing that to checks failed four tests in the simulator, until short bricks were again read on a core, and clients' reads are nearly all short.

## What to do next

1. **Win back the cummax on `even`,** on a quiet machine. In single runs at a load of 60 to 100, the defaults read 1.54, 1.80 and 1.89 sources. `LEAST_STRETCHES` of 6 read 1.74, a window of 48 stretches 1.79, and a disk that is spare only below 0.3 of its backlog 1.74.
   That shows nothing, and none was kept. Also try taking stretches for passes that have no turn yet, which gained the agenda 3%.
2. **Move the bytes that are sent inside computing turns.** A stretch still costs two tasks and a hop through a message thread at each end. Try longer stretches for borrowers and stripes first.
3. **Have one proxy and one window.** Jobs and repair each choose a proxy in their own way, and a table's `Sequence` repeats the window's queue.
4. **Have a lender put borrowers first.** Only the taker's link does.
5. **Time a node with eight disks.**
