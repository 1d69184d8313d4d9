# Repair ahead of jobs

**Problem.** Repair was one more large user. With two of twelve nodes lost, it took twice as long beside a job as alone, and data had no margin for most of that time.
A trace showed three causes. Both lost copies were made at once, from the same disks. A stripe's member came over one link as eight pieces, so one node took in 163 MB and another 32. And nothing gave way to repair.

**Decision.**

- The catalog marks the copies that matter most as *urgent*. While any set has no margin, that is one copy of each such set or stripe. Otherwise it is every missing copy.
- Urgent copies run in a medium job's class, at the node that fills and at those that send. That replaces repair's plain share of the time, which only moves keep.
- The other places of a stripe take turns to rebuild a member's tiles. The leader counts a parity as eight times its size, since one node still folds it.
- A long shard is broken off after 15 s, so that a set in more danger need not wait for all of it.

The figures are from `python -m rig --jobs repair repair-beside`, with a source of 384 MB and a fill of it, at loads of 30 to 120. They are the seconds with no margin, and then until all was whole. Each pair is one run.

| The fill has | Disks and links | | Before (b37e4320) | After | The job beside it, before and after |
|---|---|---|---|---|---|
| Copies | 10 MB/s | Alone | 7.1, 11.8 | 3.6, 12.9 | |
| | | Beside cumsums | 14.1, 34.6 | 8.6, 29.9 and 11.5, 29.1 | 32; 35 and 33 |
| Parity | 10 MB/s | Alone | 23.5, 28.2 | 7.7, 25.4 | |
| | | Beside cumsums | 36.0, 55.7 | 19.6, 54.3 | 23; 27 |
| Parity | 20 MB/s | Alone | 9.0, 10.9 and 7.4, 13.5 | 4.5, 11.9 and 3.6, 10.3 | |
| | | Beside cumsums | 16.8, 23.1 and 14.9, 30.9 | 3.6, 16.2 and 13.2, 23.1 | 10 and 8; 12 and 13 |

**The time with no margin is about halved. The whole repair is little faster.** The disks' limit for all of it is 7.7 s in the first two rows, 12.8 s in the next two, and about 6 s in the last two. So it takes 1.7 to 2.0 limits alone, and 2.7 to 4.2 beside jobs.

## What failed

| Try | Result |
|---|---|
| The medium class and the catalog's order alone | With copies, no margin lasted 7.1 s as before. The second copy's reads ran on a core, and gave way to nothing. In the disk's queue they do, and it was 4.1 s |
| Sixteen bricks at once, in place of eight | No change |
| Rebuilding at home when a proxy was late | A full link makes every proxy late, and the rebuilding then adds eight times as much. In the simulator a member took 190 s, and takes 23 s without that |
| Opening a brick in the disk's queue, and holding a slow disk for repair's next request | Repair's threads had mostly waited to open bricks. These are kept, but their gain is within the noise |

## What is left

- **Repair still begins only after `--dead-after`,** which is five minutes. For two nodes that die together, that is far longer than the repair. Retiring sooner when data has no margin was not built, since a slow return from a power cut would look the same.
- At these rates one large write takes longer than the 250 ms for which it may pause, so jobs kept about two thirds of the disks. A faster disk should give way more. That was not measured.
- Links have no classes, so repair shares them with jobs by its bytes in flight.
- One node folds a lost parity, over one link. The two lost places of a stripe each read all the rest, and each proxy fetches the index of each row.
