# Two nodes that erred alike outvoted a sound one

**Found by** reading. The fault model allows two miscalculating nodes, but two equal votes won, and an author needed only one witness. The wrong cells were committed, and the sound replica was named.

**Fix.** A value wins only if its equal votes and the known faults together reach three (`crosscheck/vote.rs`). That holds for shards, totals, halos, imported cells, plans and labels.

Two against one looks the same whether the two are right or wrong, and only three nodes have the source. So a vote that is split, or short, brings in further nodes.
They borrow just the bricks that they open, into a folder of the job's own, so the catalog need not know of the loan. The coordinator finds them for a shard, and the author does for any other value.

**Kept work.** Two nodes could store wrong bricks or checkpoints, and then be mended. With the third replica down, their kept work made two votes and one loss, though there were never three faults at once.
A vote now says whether it rests on kept work, and losses add no weight to one that does. Marking work as confirmed would have been cheaper, but nobody ever votes on a checkpoint.
All work that earlier builds kept is void, since a halo that two nodes agreed on may have gone into all three copies.

**What was tried first.** Waiting for three equal votes, with no further nodes, failed every job in which just one node erred, and never named it.
With further nodes, a job beside a stalled disk took minutes, because a replica is slow only after four times what the quickest took, and the quickest had waited for the stalled witness.
A node that knows its disk has stalled now refuses work at once, and counts as lost. That also ended an older hang beside two stalled disks.

**Tests.** `quorum::` in the simulator's scripts, and the tests of the vote and of the tally.

**Cost.** Every witnessed value is computed three times and not twice, and an import reads its files three times. A disk that stalls holds a job up for 20 to 30 s in the simulator.
With a replica down, a rerun has a substitute compute that replica's share, which it used to copy.

**Beyond the model.** A cluster that has shrunk to three nodes has nobody to ask, so two against one wins there. It has lost two nodes already.
