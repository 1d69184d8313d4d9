# One source of a brick's bytes

**Problem.** A node had four ways to get a stored tile, and they had drifted apart.

| Who | Own disk | A peer | When a copy was damaged or slow |
|---|---|---|---|
| A client's read | Decoded in place | Runs of tiles, which the sender decoded first | Another replica, after 3 s |
| A table | Opened with no time limit | The same, written again | The task failed, once the brick was open |
| A copy | | The same, written a third time | Another replica, for a whole run |
| A borrower | | Whole bricks, written to its disk under an invented stage, and then read | As a copy |

Only repair could link or inherit what it restored. Shared reading and parity would each have had to be built four times.

**Decision.** `source::Source` names a shard, the peers that may have it, and whether this node should. It gives manifests, runs of tiles and open bricks.
`Restorer` is the one way to give a shard an existing brick.

## How a pass waits for a tile

A pass runs on a computing thread, and a peer's tile comes from the async runtime.

| Option | Judgement |
|---|---|
| Block the thread until the tile comes | The peer needs a computing thread to send it. Two one-core nodes that borrow from each other would deadlock. Not built |
| Fetch the whole brick into memory first | Up to 64 MiB for each operand of each pass, where a small node has 120 MiB for all. Not built |
| Look ahead in the schedule, and fetch a turn's tiles before it | It cannot recover from a tile that fails its hash in mid-turn, and a table's reads are not in the schedule. Not built |
| **A read may be `Pending`** | The pass keeps its step, the turn ends, and the task waits in `poll_ready`. One mechanism serves streaming, a damaged tile of one's own, and wrong bytes from a peer |

A waiting pass holds its turn and its buffers, which include two runs for each streamed brick. That closes no circle, since a sender needs only a core and memory for its reply, and waits for no other node.
It does mean that a stalled lender holds up the borrower's own bricks of that job until the hedge, after 3 s.

## Who checks

A sender used to decode every tile before sending its stored form, and the taker decoded it again. Now only the taker does. The sender would then never learn of its own rot, so a taker that
finds a wrong tile asks again with `must_check`, and the holder then decodes it, records the damage and refuses. An open brick asks again for that tile alone. Three copies that each
have a third of their tiles sound now mend each other, which runs of four tiles could not.

A read and a table do not fetch the brick's index, and a holder still cuts a tile down when the wanted cells are smaller than its stored form. Going through the index would take three round trips
and not one, and one cell's history would move a whole tile for every 16 cells. Their tiles are checked against the hash that the holder's index gives.

## Repair

Repair had two widths, batches of 256 manifests, lanes of related shards, and a deadline that was extended in two places. It is now one queue in order of danger. A budget of bytes
gives the same three large bricks or sixteen small ones at once. A lock on each brick's lineage and hash does what the lanes did. A set that has no safe copy, and has failed, goes to the back.
The wait for a stalled disk had [another cause](bugs/repair-waited-for-a-retired-disk.md).

## What it cost

Seconds on the rig, `even`, with `--nodes 8 --shape time=128,depth=16,lat=96,lon=320`. The builds ran in turn, on a 32-core machine that other work kept overloaded.

| Job | 985bb77 | One source |
|---|---|---|
| cumsum, the median and range of 7 | 2.66 (2.60 to 3.07) | 2.69 (2.58 to 3.39) |
| ffill, of 3 | 2.71 (2.70 to 2.94) | 2.74 (2.72 to 3.06) |
| cummax, of 7 | 1.70 (1.56 to 2.19) | 1.71 (1.60 to 1.94) |
| smooth, of 3 | 4.41 (3.97 to 4.41) | 4.31 (3.88 to 4.49) |
| cumsum with two nodes killed | 5.34, 5.71 | 5.01, 4.69 |
| cumsum; smooth, with a stalled disk, once each | 14.4; 25.2 | 14.2; 23.2 |

A client's read now copies each stored tile once more on its node. Reading 512 MiB from six nodes took 363, 360 and 340 ms of their CPU, against 299, 306 and 337. Its wall time was too noisy
to compare: 243 to 407 ms, against 298 to 390. A map took 20 ms against 18, and a cell's history 4.9 against 4.5. Keeping that copy out would take a second way to read a run.

## Where shared reading goes

`OpenBrick::read_ahead` knows the order of a pass's tiles, and is the one place that chooses between the disk and a stream of runs. `Source::fetch` gets each run, and `serve::tiles` answers it.
An upload's parts are already served from memory in front of that.
