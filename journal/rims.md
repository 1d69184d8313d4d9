# Halos without a second reading

Nothing here has been built, and every figure is calculated.

## The problem

A smoothing [reads its source six times](readings.md): each replica reads a brick once for its boundary, and once for its output. A tile spans
its brick's width, so the boundary takes every tile. If voters share their readings, six become two. Only a change of design makes that one.

The rig's bricks are 256 x 50 x 24 x 20 cells, so a boundary one cell wide is 17% of the array. It is 11% in a brick of 64 MiB with the same times and depths, and 4% on the rig's long axis.

## Options

One stored copy of the rig's source takes its disks 3.2 s, the three outputs are 2.9 such copies, and the limit is 7.0 s. Halos put half a copy on the links in every design.
The last two columns assume that voters share as much of their reading as the links allow.

| Design | Copies through the disks, besides the output | Times the limit | With shared reading: `even` | `half` |
|---|---|---|---|---|
| A pass for each boundary, as now | 6 | 4.0 | 2.2 | 2.8 |
| Stored rims | 3.2 | 2.7 | 1.8 | 2.0 |
| The border last, with all that waits in memory | 3 | 2.7 | 1.8 | 1.9 |
| The border last, with its inputs waiting on the disk | 5.1 | 3.6 | 2.7 | 2.7 |

**The border last** makes a brick's inside from the one reading, and the rest when its neighbours have been read. But every output tile has border cells, so no
tile can be encoded early. Either the border is stored apart, which changes the format and every reader, or the whole brick waits. Stored apart, it needs two cells of
source on each side, which is 35% of the brick on each replica. A whole brick waits most cheaply as its stored source, as [a scan's does](readings.md). A stencil's
would wait on all three replicas, and for a whole row of bricks: about 16 bricks of 12 MB on each of the rig's nodes, which is half of its share. It would also wait for
later bricks, so a full memory could not hold the others back without closing a circle.

**Stored rims** are as quick to within 3%, need no memory, and let nodes drift apart. They are the ones to build.

## The design

- A *rim* is a brick's four bands along the last two axes besides time, one cell wide. Each is cut at the slabs and encoded as tiles, so an append or a region write
  remakes only the rims of the slabs that it touches.
- Every replica cuts the rim from the tiles that it is writing. A hash of the rim's cells goes into the vote on the shard, beside the manifest's. It stays out of the
  brick's hash, so cache keys and earlier work hold. An upload's replicas already decode its tiles to check them, and can cut it then.
- The taker checks a halo against that agreed hash, so it needs no witness, no pass and no encoding.
- Rims on all three replicas would add 17% to the rig's array. Only the replica that summarises a brick needs them, which adds 6%. They can always be made again,
  so a lost or damaged rim needs no repair: the asker falls back on a pass.
- An array without rims gains them from its first smoothing, whose checked boundaries already have three votes.
- Wider stencils, and those over a computed input, keep the pass.

## What to measure first

Cutting and hashing a rim adds up to a sixth to the cells that each writer hashes, for outputs that may never be smoothed. Bands one cell wide may compress worse than
tiles do. If writers lose more than a few percent, keep rims only from imports, uploads and first smoothings.
