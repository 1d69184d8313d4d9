# Committing three copies while a keeper is away

**Problem.** A commit needs three synced copies on live nodes, and a whole-array job must end within twice its healthy
time plus 5 s with one node stalled or two dead. The missing copies have to cross the network, which on one-core VMs
carries 40 to 160 MB/s.

**How many groups a node is in decides the time.** A node that keeps 1.5 GiB in three groups leaves three stand-ins to
fetch 512 MiB each: 3 to 12 s by arithmetic. In twelve groups with up to 24 partners, every node copies a little. More
groups mean more triples whose loss is fatal: 1,200 of the 4.5 million triples of 300 nodes. Twelve was chosen, and only
it was built. The measured times are in [docs/performance.md](../docs/performance.md#under-faults).

**A stand-in makes a group, and changes none.** The commit cites the nodes that hold each shard, and the catalog finds or
makes the group with exactly those members. That one rule also covers a group whose members changed during the job, so
receipts carry a node's incarnation rather than a group's epoch. The cost: an output made during a stall stays on its
stand-ins, and so do its descendants. It is now [moved back](growth.md).

**A receipt is only as good as its node is alive.** The first sketch stopped asking a node once it had reported. A node
that finished early and then died would have counted as a copy. The coordinator now keeps an order open with every node
until the end, and each report replaces all the node's earlier ones.

**Stand-ins copy, and do not compute.** They have no source, and the output is never larger to send than source plus carry.
So copying starts only when a healthy keeper has finished the shard. Overlapping the two would save at most the healthy time.

**A keeper whose own copy is bad is its own stand-in.** It fails the shard, and is asked first to copy it, so no group is made.
