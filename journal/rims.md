# Halos without a second reading

## The problem

A smoothing [read its source six times](readings.md): each replica read a brick once for its boundary, and once for its output. A tile spans its brick's width, so the
boundary takes every tile. That took 31 s on the rig's `even`, where the limit is 7.0 s. [Shared reading](shared-reading.md) alone left 4.1 readings and 24.6 s.

The rig's bricks are 256 x 50 x 24 x 20 cells, so a boundary one cell wide is 18% of the array. It is 4% on the rig's long axis.

Other work held the machine's load between 70 and 400 for every time below. Trust the counts of bytes more than the seconds. A sample of each output was exact, except that those of two passes were not checked.

## Options

| Design | Outcome |
|---|---|
| **Stored rims** | Kept |
| The brick waits in memory, as its stored tiles, from its boundary's reading until its output | Built in 7027b9bc, and removed |
| The inside first and the border last | Not built. Every output tile has border cells, so the border would be stored apart, which changes every reader. It also needs two cells of source on each side, which is 35% of the brick. If those wait on the disk, it is calculated to take 2.7 limits |

The first two were run on `even` at a quarter of the size and rates: `--shape time=256,depth=12,lat=192,lon=320 --chunks time=256 --disk 10`, with `--brick-bytes 8MiB`.

| | `--memory` | Seconds | Sources read |
|---|---|---|---|
| Stored rims | 128 MiB, in proportion | 16.8 18.7 | 1.66 1.93 |
| Stored rims | 256 MiB | 15.7 | 1.85 |
| Held bricks | 128 MiB | 20.5 20.4 23.2 | 2.77 2.68 2.86 |
| The same, with two outputs under way and not four | 128 MiB | 24.9 | 2.35 |
| Held bricks | 512 MiB, which holds a node's whole share | 17.1 | 1.82 |

Held bricks need no disk, and help a job's output at once. But a node must hold its part of a whole row of bricks, and cannot wait for room, since the bricks that have it may need
the one that waits. At 128 MiB that room is already a quarter of the node's share. The default room would hold about four bricks of a real archive.

## The design

- **A rim is cut in slices,** one for each side that a tile reaches, and each is encoded as a tile. So tiles may come in any order, and a whole slice is sent as it is stored.
- **Each file of tiles has its own rim file,** which is linked wherever that file is. An append cuts only the tiles that it writes. One file for each brick would have been written again every day.
  The stored format of bricks and manifests is unchanged.
- **One replica, the keeper, stores the cells, and all three store the hashes.** Cells on all three would add 16% to the rig's array. Spreading a rim over the three would make every loss cost three times as many passes.
- **The vote is held when the rim is used,** by the usual witnesses. The first plan put the rim's hash into the vote on its shard. That would have needed other ways for uploads, repair, older arrays
  and lost files. Now a node that lacks its part cuts it from the brick, and nothing else differs. It costs two small calls for each brick.
- **Stored hashes count as kept work,** since they may date from an earlier fault. A loss then adds no weight, and a further node would have to borrow the brick. So a brick with a replica down takes the old pass.
- **A scan along time, or a function of cells, runs over the rim alone,** with the brick's carry cut down to it. The witnesses fetch the rim from the keeper, which is calculated to put 0.36 more copies on the links.
  If each taker computed its own halo, that would be saved, but twelve nodes would ask for each carry in place of three.

## What it gains

These are full-size runs. The first two rows have the first scheduler of shared reading, as the 24.6 s had, so they show the rims' gain by itself.

| Job | Setting | Seconds | Sources read | Sent |
|---|---|---|---|---|
| `smooth` | `even` | 16.2 15.6 | 1.58 1.68 | 2.2 |
| `ffill`, `smooth` and `cumsum`, whose limit is 6.49 s | `even` | 16.7 16.5 16.2 | 1.78 | 2.4 |
| `smooth`, with the second scheduler | `thin` | 22.2 22.2 | 3.07 | 1.3 |
| | `half` | 17.7 | 2.06 | 2.1 |
| | `even` | 16.3 18.4 | 1.50 1.81 | 2.2 |
| | `fat` | 14.5 | 1.36 | 2.4 |
| The same, with two nodes killed after 5 s | `even` | 24.9 | 2.61 | 2.2 |

## What it costs

Five nodes, with the rig's bricks and no limit on their disks, ran with `--rims never` and with the default in turn. These are their CPU seconds for 0.37 GiB.

| | Without rims | With them |
|---|---|---|
| `generate`, the writer with the least other work | 1.22 1.39 1.19 | 1.44 1.43 1.40 |
| `smooth` | 2.81 3.14 2.94 | 2.28 2.25 2.16 |

The rims took 16% of one copy, which is 5.4% of the disks. So a writer pays about 12% more CPU, and writes 5% more. That is too much for outputs, of which few are smoothed, so a formula
writes none. Its first smoothing cuts them.

| A first smoothing on `even` | Seconds | Sources read |
|---|---|---|
| With the first scheduler | 24.1 | 4.16 |
| With the second | 28.5 29.4 31.0 | 4.9 to 5.2 |
| The same, with the page cache emptied all the while | 26.4 | 3.50 |
| The same, with `--sharing always` | 22.2 | 3.21 |
| A run goes on sharing a brick that it has once found cold | 19.7 30.9 | 2.67 5.29 |

A voter found the brick cached after the rim's pass, and read it alone, so the others read it again. One that was ahead had truly read all of it. The test for being cached also loaded the pages that it tried,
which has since been mended. The last row's rule was kept, but was not timed against that mend alone.

That build's smoothings with rims took 14.3, 24.4 and 29.8 s. The quickest read 1.23 sources, with no hedge. The slowest had 626 hedges and 19 substitutes on a sound cluster, since loaded nodes were taken for slow.
That probably explains the 24.4 and the 30.9 too.

## What failed

- **Asking for halos in the lineup's order** (c13377ef). The guess was that a node's first brick waits for the halos of ten others, and that voters fill their memory for different bricks. With three bricks asking at a time,
  `thin` took 22.4 s against 22.2, and `even` 17.2 against 16.3. With one, `thin` took 26.9. It was removed.
- **Dropping rims when a sixteenth of the disk is free,** as kept work is. A shared disk with 16 GB free lost them between two runs, and every later smoothing took 27 s. They now stay while 4 GiB are free.

## What to do next

1. **`thin`.** Halos are about 0.55 copies, and the best split of the rest is calculated to take 17 s. About half a copy is both read and sent, probably because a stretch waits on the link behind a halo until the disk overtakes it.
2. **Record in the keeper's file that a rim has won three votes.** It would then need no witness again. That spares the pass while a replica is down, and spares two borrowings if only one node has the brick.
3. **Two passes** took 28.8 s and 4.6 readings with `--sharing always`, and wrote 0.47 outputs of boundaries to the disk. A rim two cells wide would fit the 12% on bricks wider than 25 cells.
4. **Hashes alone for outputs.** A first smoothing would then read once more on the keeper, and send nothing for it. That is calculated to gain only on `thin` and `half`.
5. **CPU.** In a profile of a smoothing with rims, 16% was copying from the page cache, 15% the kernel, and 13% clearing fresh pages. A pass then decoded each halo whole, and now decodes [one slice for each tile](memory.md#halos-in-slices).
6. **A slow node is passed over as a keeper and as a witness,** although its stored answer costs far less than the reading that replaces it.
7. A rim is sized for three copies. Beside fewer, as with parity, it is a larger share of the disks.

## Quotas

Rims were at first not charged, so an archive could take up to 12% more of the disks than its quota showed. The catalog now adds their estimated size, which follows from the layout in integers.
Exact sizes would have to come back with each receipt, and would differ between replicas and after any repair. Outputs are still not charged: most never get rims, and the job that adds them may be another user's.
