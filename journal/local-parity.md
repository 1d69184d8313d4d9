# Parity that needs no network

**Problem.** On flash behind ordinary links, every output gets three copies, because [parity](parity.md) sends its source twice. At [full size](where-the-time-goes.md) the median machine moves 10 GB, for which its disk needs 5.4 s of the 6.3 that it takes.
If the shards of a stripe shared two of their replicas, those two could keep its parities from their own disks. That would write 1.4 copies and send nothing.

**The answer is no.** It gains nothing on unlike machines and 12 to 18% on equal ones, and the first later job on the output loses more than that. The part that needs no new placement [was built](#keepers-that-read-what-they-have).

## The model

`benchmarks/parity_model.py` gives each node a load of cores, disk and link, for four shards of a cumsum. *Sent* parity is the product's, and *local* parity has the source on pairs of keepers.

| Figure | From |
|---|---|
| A vote on a shard takes 0.75 CPU s, reads 0.57 GB and writes 0.26 | The full-size runs |
| A node's time is the 3-norm of its cores' and its disk's | It makes 4.5 s and 5.4 s the measured 6.3 |
| A GB costs 4.3 CPU s at each end of a rented link, and 1.75 on a server | The run with `--relieve-all`; a profile on loopback |
| Half of the rented machines lose cores, down to 0.28 of their speed | The model then gives copies 6.7 s at the median and 15.1 at the last, where runs gave 5.7 to 6.9 and 14 to 18 |
| Relief knows every speed after a tenth of the job | It flatters all designs. The real scheduler reached 12.1 s where this one reaches 8.3 |

A holder's shard moves as a replica's does. A keeper's two thirds can move only once its stripe has dissolved, for which both keepers start again. Each design shares as much of its reading as is best for it.
Times are seconds, as means of six seeds. The later scan reads the output once, with three votes, and is the median node's.

| Hardware | Copies: median node, job | Sent parity: job | Local parity: median node, job | A later scan: of copies, of parity |
|---|---|---|---|---|
| 300 rented machines | 6.7, **8.3** | 54 | 6.1, **8.4** | 4.6, 13.5 |
| The same with a third less CPU to spend | 5.9, 6.7 | 37 | 5.2, 6.6 | 3.3, 12.2 |
| The same with no cores stolen | 6.3, 7.0 | 27 | 5.8, 6.6 | 4.6, 13.5 |
| 12 servers of 64 cores and 24 GB/s, at 25 Gbit/s | 0.39, 0.41 | 1.52 | 0.33, 0.35 | 0.17, 0.70 |
| The same with one at half speed | 0.39, 0.49 | 1.52 | 0.33, 0.49 | 0.17, 0.70 |
| The same at 100 Gbit/s | 0.37, 0.38 | 0.40 | 0.33, 0.34 | 0.17, 0.26 |
| The rig's `even`, at the full size's bytes | 135, 140 | 114 | 105, 111 | 42, 53 |
| `half` | 169, 179 | 228 | 139, 147 | 53, 105 |
| `thin` | 203, 215 | 456 | 173, 183 | 63, 210 |

- **The last machines lack cores, and not disks.** Parity spares them no work, and makes two thirds of it harder to move.
- **Three readings stay.** They are 6.8 of the 10 GB, so the disk's time falls only from 5.4 to 4.5 s, where the cores' time already is.
- **Where links are too slow for sent parity, they are too slow to read any parity.** One node has each cell, and must send it to two voters. So local parity wins only where outputs are seldom read, or where sent parity is almost as good.
- **Neither design reaches twice the limit, 6.4 s.** Borrowing one shard costs 5.6 CPU s, to spare a slow node 0.75. The cost of computing and of sending is what stands in the way.

| Of 300 machines | Today's ring, and copies | Pairs, and local parity |
|---|---|---|
| Sets of three nodes whose loss is fatal to the source | 1,200 | 1,200 |
| The same for the output | 1,200 | 9,600 |
| A node's partners in repair | 24 | 17 |
| What the busiest link takes in to repair one node's source | 0.6 GB, or 3 s | The same, which ends the pair. To keep it, 4.6 GB, or 27 s |

On twelve nodes the fatal sets are 48 against 220, as with sent parity. With three racks, a pair's other replicas are all in the third, so its stripes could have only two members.

**A wrong guess.** The disk's 5.4 s of 6.3 was taken to mean that writing less would gain nearly as much. The cores' 4.5 s are just behind it.

## Keepers that read what they have

Sending is over half of the CPU of a job with parity. Yet on twelve nodes a keeper has two elevenths of its stripe's source by chance, and could have far more, with the source where it is.
So a job has a *feed*, which [the rule](parity-choice.md) picks. Either holders supply their keepers, which spares the disks, or keepers read their own copies, which spares links and cores.

For the second, `coordinator/stripes/gather.rs` anneals the stripes. These are medians of 20 seeds, for 48 shards on twelve nodes that differ in size by up to 2.5 times.

| Plan | Sources sent | The busiest holder's share |
|---|---|---|
| Holders supply all | 2 | 1.02 |
| Keepers read what they happen to have, as calculated | 1.64 | 1.02 |
| **Annealed, with 40,000 swaps** | 0.75 | 1.14 |
| With 150,000 | 0.75 | 1.12 |

No weights gave both even holders and little sending, which is why the first feed keeps its own plan. A fixed penalty for a node with two places ended on no valid plan in up to 16 seeds of 20, so the penalty rises as it goes.
Six nodes send 0.23 sources, eight 0.49 and 22 send 0.91. **From 24 nodes on it gains nothing,** since stripes stay within groups, and a shard's other replicas are seldom in its holder's. Groups of neighbours on the ring might win back a third.

On the rig's `bare`, with twelve nodes, a cold source of 1.6 GB and parity asked for, a cumsum took these CPU seconds a GiB. It is **one run of each, at a load of about 60,** and 746b2c96 had no link-time optimisation.

| | CPU s/GiB | Sources read | Sources sent |
|---|---|---|---|
| 0.5.0 (7232c914) | 8.97 | 1.00 | 2.01 |
| Keepers read what they have (746b2c96) | 5.61 | 2.23 | 0.80 |

That is 0.63, where the target is 0.55. It came before the faster codec and the longer reads, which have not been timed with parity. Where holders feed their keepers, this change saves nothing.
Still to try are a profile of the folding, whose signature hashes once for each 4 kB, longer stretches for stripes, and direct reads by a holder.
