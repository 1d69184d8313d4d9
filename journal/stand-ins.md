# Committing three copies while a keeper is away

**Problem.** A commit needs three synced copies on live nodes, and a whole-array job must end within twice its healthy
time plus 5 s with one node stalled or two dead. The missing copies have to cross the network, which on one-core VMs
carries 40 to 160 MB/s.

**How many groups a node is in decides the time.** A node that keeps 1.5 GiB in three groups leaves three stand-ins to
fetch 512 MiB each: 3 to 12 s by arithmetic. In twelve groups with up to 24 partners, every node copies a little. More
groups mean more triples whose loss is fatal: 1,200 of the 4.5 million triples of 300 nodes. Twelve was chosen, and only
it was built. The measured times are in [the measured runs](runs.md#under-faults).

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

## Small jobs while a keeper is dead

**Problem.** On 12 one-core VMs, small jobs' p95 was four to six times its idle value once a node had been killed.

**A wrong guess** was that the small job's own third copy cost the time, and that the stand-in should be named at submission. The jobs'
records showed otherwise. From submission to commit, the p95 was 14 ms idle, 88 ms for jobs with no stand-in, and 110 ms for those with one.
So naming it early, which would save three one-way messages, was not built.

A temporary build then logged every wait of over 5 ms for a thread, a budget, the disk or a peer, over 20 s of the day.

| What waited | Behind what | Median; longest, ms |
|---|---|---|
| A timer on the node's async thread | Bursts of the large job's copies, up to 4 MiB a reply. The VM's tunnel outranks the node on its one core | 12 late; 43 |
| A small job's turn on the core | Other turns, which those bursts stretched to 12 to 60 ms and the fair queue charged in full | 8; 164 |
| Requests for tiles, a small copy's among them | Each other, at the memory for replies | 40; 118 |

Three changes followed, and were measured only together (846d29b, a99bdd4).

- **Small jobs have threads of their own,** which are not niced. The kernel lets them interrupt a large job's turn, and still leaves that
  about a quarter of the core under a flood. A credit for newcomers in the one fair queue was considered, but cannot interrupt a turn.
- **Large copies are paced** (`platform/priority.rs`). They ask for four tiles at a time. Within a second of a small job or a catalog write, a node has
  one more request open than it has cores, and both ends pause up to 20 ms for a rush. Repair goes the same way.
- **A small shard comes in one reply,** up to 2 MiB, where its page, contents and tiles took three round trips.

`bench day --preset wide --mib-per-node 512`, 20 jobs a second, 260 to 300 jobs in each half, a node killed early in the second. Each pair was run
back to back; *before* is 3fdb86b. The first pair used the seed that was traced, with tracing still on. Milliseconds at p50, p95 and p99. No job failed.

| | Alone | Beside the cumsum | p95 grows | The cumsum, alone and beside (median s) |
|---|---|---|---|---|
| before | 25, 41, 49 | 87, 247, 404 | 6.0x | 0.83, 2.71 |
| after | 25, 45, 62 | 58, 110, 140 | 2.4x | 1.16, 2.66 |
| before | 30, 47, 66 | 88, 190, 288 | 4.1x | 1.29, 2.19 |
| after | 33, 57, 66 | 88, 162, 183 | 2.8x | 1.11, 2.87 |
| before | 31, 46, 61 | 90, 234, 343 | 5.1x | 1.15, 2.23 |
| after | 31, 47, 54 | 64, 124, 271 | 2.6x | 0.90, 2.43 |

**The cost.** The cumsum, with its stand-ins, took 2% less, 31% more and 9% more, and jobs of 1 to 10% were slower at the median in all three pairs.
Pacing also limits a node's copying to about 2 MiB a round trip for one core, which would show between distant sites. That was not measured.
