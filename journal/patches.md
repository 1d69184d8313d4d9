# Patches of the map

**Problem.** At full size one pass of a smoothing took 30 s, where a cumsum took 7.9, and messages and tunnels took a third of the cores ([the table](where-the-time-goes.md)).

## Where the bytes came from

That array's bricks are 1024 x 80 x 75, in 2,560 columns. Each column is a shard, and each of 300 nodes stores 26 of them, all over the map.
A brick's halo is 2/80 + 2/75 of it, and three voters fetch it, which makes 0.155 sources. Slices compress a little worse than tiles, so halos were about 115 of the 193 GB. Substitutes borrowed the rest.
A run on 90 machines with the same share each counted 42 GB of halos in 187,000 calls, and 31 to 42 GB for substitutes. That is 0.2 sources of halos, with those that substitutes fetched.

Each replica stores the output's outermost cells, which depend on noise that only the neighbour has. So no codec and no relay can help much. Only storing both bricks on one node does.

## The options

Halos are a share of what was sent. The fullest node is over the mean, for the `ocean` field and for a real mask of the land. The first four rows are from a model that deals patches at random.

| | Halos | Fullest | The node at 90% | Replica sets of a node |
|---|---|---|---|---|
| Single columns | 1 | 1.24, 1.42 | 1.12, 1.19 | 24 |
| Pairs, as with bricks twice as wide | 0.75 | 1.31, 1.54 | 1.16, 1.26 | 12 |
| Squares of four | 0.5 | 1.33, 1.63 | 1.22, 1.36 | 6 |
| Patches of eight | 0.38 | 1.33, 1.64 | 1.32, 1.57 | 3 |
| **Two chains, weighed by a sample** | 0.33 | 1.18 to 1.23 | 1.13 | 6 |

- **Blind patches trade a smoothing against every scan.** A patch is all sea or all land, so a tenth of the nodes would get a third more than their share.
- **Patches that change with time** would be even, but columns would no longer be whole. Carries and climatologies would then cross the network.
- **Storing each brick's halos beside it** would send nothing. But every writer would pay for one smoothing, or else only a second smoothing would gain, and an output is usually smoothed once. It was not built.
- **One chain** is calculated to leave a quarter of the halos, but a lost node would be repaired by three others, and each would keep a third more of the array.

## The design

**The land is sampled** (`coordinator/density.rs`). The coordinator reads two rows of each brick in 4 to 16 maps [of all seasons](bugs/160-a-sample-missed-the-summer.md), and counts the cells that differ from the one before. That needs no knowledge of fill values.
A cell of land weighs 0.35 of one of sea, since it still takes a core's time. With 0.5, a model's fullest node had 1.23 to 1.29 of the mean's bytes, and with 0.25 some node had twice the columns. Arrays with thick rims are weighed too, and dealt as before.
A second import to the same name goes where the first is, since a sample of changed files could send it away from its reusable bricks.

**Shards are laid along chains** (`coordinator/patches.rs`). A brick's shard is still its number modulo the count, so its neighbours are in the shards one and a row away. No stored layout changed.
Each three nodes in a row of a chain are a replica set, so a node's three pieces join into one patch. That gives three times the area for the same number of sets.
There are two chains, or one for each 8 GiB on a node, so that repair widens with the array. An upload has no sample, and needs 24 separate places on each node.

**A node uses what it stores.** All replicas keep a rim of up to 8%, which takes the rims of that array from 1.7% of the disks to 5.2%. A boundary that needs a pass is kept by its witnesses, which had computed it anyway.
Neither needs a vote: a wrong one spoils only that node's vote on the output. Going round a slow keeper no longer makes another replica read the brick.

## What it gains

These are from a unit test, which deals real layouts and weighs halos and nodes by every eleventh day of a year.

| Array | Nodes, racks | Halos that a taker lacks, before and now | Fullest node, before and now |
|---|---|---|---|
| 20000 x 2560 x 6000, `ocean` | 300, none | 1.00, 0.33 | 1.20, 1.15 |
| The same, `simple` | 300, 3 | 1.00, 0.33 | 1.31, 1.23 |
| The same, `ocean` | 100, 7 | 0.98, 0.27 | 1.12, 1.14 |
| 7305 x 1440 x 2880 | 40, none | 0.96, 0.31 | 1.19, 1.17 |
| 1500 x 3600 x 7200 | 60, 4 | 0.97, 0.42 | 1.22, 1.14 |

With the sizes that the first array's shards really had on 300 machines, twelve dealings gave the fullest node 1.18 to 1.23 of the mean, and the node at 90% 1.13. Scattered columns give 1.21 and 1.10.
So the sample only makes up for the patches. The node with the most land has 39 to 44 columns, where all had 25 or 26.
That run sent 63 GB of halos, but its times were those of the faulty sample.

Six local nodes held 128 x 1280 x 1425 cells in bricks of 80 x 75. These are single runs, and their answers were not checked.

| | MB of halos, before and now | Messages, before and now |
|---|---|---|
| `smooth` | 85, 37 | 3,644, 1,997 |
| `ffill` and `smooth` | 134, 32 | 6,521, 2,330 |

## What it costs, and what is left

- A node is in six of such an array's replica sets, where it was in 12 to 24. Its repair is that much narrower, and each node that takes over keeps a sixth more of the array. Neither was timed.
- **A deep array gets no patches.** Its rim is 13% to 18%, which is too much to store three times. A replica could keep just the sides that face its own bricks.
- An upload could bring a sample from its client. An archive that is cut afresh as it grows could be weighed by its old shards.
- The planner does not know that an array is in patches. On slow links it moves a smoothing from about 12 passes on, where staying is calculated to win up to 25.
- A third of the halos still cross the network, and most bricks still have two witnesses for them.
- **A popular region now falls on few nodes.** [Small jobs at full size](where-the-time-goes.md#on-499-machines) became several times slower, which was found only in the last runs.
