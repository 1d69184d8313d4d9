# Placing a second try

**Problem.** A brick is reused by a hard link, so only on the node that made it. A `generate` or an import was placed by a hash of its recipe over
the live nodes, and its layout depends on their number. The history check found resubmits that reused nothing, once a drain had begun.

| Option | Why not | |
|---|---|---|
| Rendezvous hashing | A change of nodes moves few shards, but the layout still changes with their number, and loads and groups are uneven | Not built |
| Leave the placement in the job's record | 20,000 records of up to 300 KB, sent with every list of jobs | Not built |
| **Keep it apart, one for each recipe, while the work is kept** | It needs a budget: 262,144 shards, about 20 MB by arithmetic | Built |

The second try takes the first one's layout and groups. A keeper that no longer takes data is replaced by the least loaded node, and the other
two still reuse. In `sim/tests/scripts/retries.rs` all 16 chunks are reused after a drain, and 8 were before.

Keeping a placement can be wrong. A job that filled its disks would fill the same ones again, so it is placed afresh once a node has been added.
`--no-reuse` always is.

**A try that committed.** These were left to the hash of the recipe, which lands elsewhere once the live nodes differ. The history check found a committed
`generate` that reused none of its 10 chunks when it was resubmitted just after two nodes had died. Now the same list remembers the job, and its version
says where the cells are, so it follows repairs and moves and stores no placement. When the list is full, these go first.

## The source moves between the tries

One `black-out` fault run, on an overloaded machine at f3f931d, broke the rule `no-reuse`. With four of seven nodes down, a job finished seven of its eight bricks on the other three, and failed.
By the resubmit, four of those shards had their source wholly on nodes that had been down, probably because their temporary replica sets had been merged into the intended ones.
The finished bricks were still on the disks, but only a shard's replicas look for kept work. Three bricks were linked, and none made up a whole chunk, so `chunks_reused` was 0. The cells were right.

The test has not been changed. A job that fails now records who holds each finished shard, and [a resubmit makes those nodes its voters](precedents.md).
Asking them only for a further vote would raise the count without saving any work.

## A rule that asked for too much

A second `black-out` run broke `no-reuse` at 4493c740, for another cause. A `generate` was resubmitted while four of seven nodes were down. It linked all four bricks that were within reach, and the other two were wholly on dead nodes.
Every chunk had a piece in one of those, so no engine could have reused a whole chunk. During a black-out, and only where chunks are cut into pieces, the checker now asks for one brick in place of one chunk.
A second reader agreed that the old rule was wrong, and found the new one slightly loose, so the other bricks must also be enough to touch every chunk. Planted cases cover that. The first run above still breaks the rule.
