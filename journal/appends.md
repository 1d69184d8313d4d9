# Appends, and reruns that cost what changed

**Problem.** An archive of 11,000 days gets one more each night, and the day from two weeks ago is replaced. A rerun should
compute at most 2% of the chunks. But a brick is [1,024 days long](brick-shape.md), which is 9%, and it was the unit of both
storage and reuse. Reuse also saved no time, since it [decoded every tile](reuse-and-deletion.md).

## Where the runs live

| Option | Why not, or why |
|---|---|
| Rewrite the last row of bricks | Half a row on average: 4.6% of the archive a night, and as much again for each output. |
| A layout whose tail is smaller bricks, merged as they fill | Brick numbers, shards and the tree's leaves would depend on the array's length. On a night of merging, the output's bricks must be assembled from parts anyway, and a replaced day in a full brick still costs 9%. |
| **A fixed grid, and brick files that share tiles with older ones** (d016e3b) | The runs are private to one disk. A brick's hash is that of its cells, so nothing above the store knows its history, and the same means serves a replaced day. |

Only the last was built. A file is merged into the new one unless it holds more tiles than all newer ones together. That gives at
most a logarithmic number of files, and a tile is copied five times on average while 1,024 pile up.

## Reusing part of a brick

A *slab* is a brick's tiles at one position in time, and has its own key, made from tile hashes alone (38a990f).

- **Finding last night's brick.** Its key is of no use, since that has changed. The output's name fails for names with dates in
  them, and the first slab's key when that slab is replaced. So each brick's name has a *line*: a hash of the source's name, the
  steps and the brick's number. It is only a hint, and the slab keys decide.
- **Resuming a scan.** Cutting the brick into subtrees needs edges that suit both chunks and tiles: every 496 steps for chunks
  of 31. Saving the kernel's stack of totals works at any tile, and does not depend on the carry. Only an array's last brick saves it,
  and the brick where a rerun found a change.
- **Halos.** Keys used to hash the halo's cells, so a stencil read every rim to learn that it had nothing to do. They now hash
  the neighbours' tile hashes. Only a brick with a forerunner asks for those first, so a cold job sends no more messages.
- **Thin arrays** had tiles of thousands of steps. A tile is now at most 64 steps, or 1/512 of a longer array.

## Measured

`benchmarks/nights.py`: 11,000 x 128 x 256 float32 (1.4 GiB) in daily chunks, bricks of 32 MiB, five nodes on one quiet 32-core
machine, and 365 appends. Times are as Python sees them. It ran twice, and both runs are given. Bytes are for all three copies.

| | Chunks computed, worst night | Median ms | Worst ms | MB written: mean, worst |
|---|---|---|---|---|
| Append | 0.009% | 39, 44 | 159, 301 | 2.7, 72 |
| cumsum, rerun | 0.145% | 30, 30 | 82, 162 | 9.5, 39 |
| cumsum, nothing changed | 0 | 22, 22 | 33, 55 | 5.8 |
| cumsum, cold, after the year | all | 318, 395 | 416, 455 | 877 |
| cumsum, cold, made at once | all | 297, 403 | 332, 490 | 877 |
| smooth, rerun | 0.145% | 20, 23 | 120, 91 | 2.5, 69 |
| smooth, nothing changed | 0 | 16, 18 | 18, 88 | 0.006 |
| smooth, cold, after the year | all | 520, 833 | 4,363, 3,794 | 1,674 |
| smooth, cold, made at once | all | 565, 677 | 4,023, 4,162 | 1,674 |

Cold times are of five jobs, and their spread is wider than any difference between the two arrays. The grown one takes
558.5 MiB a copy, against 558.3. An append's bytes leave out the first writing of the day itself, about 0.15 MB. They are many times that, since
the unfinished tile is written again each night. Most of a cumsum's bytes are its totals, which each job stores again so that they
outlive the last. The worst nights are those of the largest merge.

The cluster test `after_each_append_a_rerun_computes_under_two_percent` ran once with all 365 nights, on 11,000 x 2 x 160 cells in
tiles of 64 days. Forward and backward sums and smoothing equalled the reference every night, and the worst night computed 0.58%.

With the day of two weeks before replaced as well, for 60 nights on 11,240 x 16 x 256 cells, a cumsum computed at most 0.41%.
It read 3.3% of a cold run's bytes on the first night, and then at most 0.5%, since it leaves a checkpoint where it found the change.

## Other choices

- **A rerun on an edited version reads no tile that it reuses.** A linked brick is the bytes that were synced, and rot in it the day
  before a commit is no different from rot the day after. Its index is still checked. The price is that a new version can start with a rotten
  copy that nobody has yet found. At first this held for all reuse, which [gave up more than it had to](fault-tests.md#the-second-review).
  It later turned out to be [wrong for kept work](damage.md) too.
- **An array that starts small is rewritten when it outgrows its bricks.** Cutting every new array for a long future would
  give one of 8 x 50 x 2041 x 4320 bricks a sixty-fourth of the size. Waiting for a fourfold misfit, and then cutting for eight
  times the length, rewrites only young arrays.
- **A writer that loses a race sends its cells again.** Moving an append on the server shifts it across tiles and bricks, and
  needs its times checked again, for the sake of one day's bytes. Many large region writes at once would gain from it.
- **A down keeper's share is copied, once.** Avoiding that needs a version made of another's shards and a list of changes, which
  repair, moves and deletion would all have to learn.

## Wrong guesses

- **That the scrub covered everything.** It listed its shards once a week, and a nightly version lasts two days. It now goes by shard
  index. This was found by reading, once reuse came to depend on it.
- **That a copied brick needed only its tiles.** Slab keys are part of its hash, and stand-ins left them out. 78 of 100 simulated
  seeds failed at once.
- **That the simulator would catch any weak key.** With the carry left out of a slab's key, 2 of 80 seeds failed, and without the
  neighbours 3. Without the carry of a scan across time, none did. A test now replaces half a day for that.
