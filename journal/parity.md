# Parity that the voters compute

**Problem.** Once the source is read once, writing three copies is what is left of a cold scan's time.

**State.** It works from submit to repair, and is the default [where it is faster](parity-choice.md). The hidden node flag `--striping always` forces it on the jobs that a node coordinates, as do the simulator's seeds from 3,000,000,000 on.
[The form of a row](parity-rows.md) has its own entry.

## The design

One voter, the *holder*, stores a shard. The other two are the *keepers* of a stripe of up to eight shards. They compute all eight, and store only parity. Paths are under `crates/engine/src`.

| Part | Chosen | Not built, and why |
|---|---|---|
| The catalog (`state/places.rs` there) | Each place is a replica set of one member, which lists its stripe's other places. States, bytes, moves and garbage needed no change | One set with ten places. Every use of a node's state would have needed a place too |
| Planning (`coordinator/stripes.rs`) | Holders are evened out by bytes, then stripes, and keepers are matched to them. Stripes stay within groups of 12 to 23 nodes | Stripes of neighbouring shards. They store 1.35 copies and not 1.44, but their keepers' links would be uneven |
| One reading (`source/relay.rs`) | The holder reads for whoever asks first. A voter may be up to 32 stretches ahead, and waits 2 s for a laggard | Shared reading's claims. They need a copy on each voter, and keepers seldom have one |
| Votes (`coordinator/tally/stripes.rs`) | A keeper has a task at each member, so ballots, excuses and substitutes work as before. A shard in a stripe needs one receipt | One task for a stripe. Every rule about who owes a vote would have had a second case |
| The same bytes | Each voter reports an *imprint*, which is a sum of hashes of its stored tiles | The holder's signature. Only keepers need one, since each checks its own sums and the two must agree |
| Rebuilding (`source/rebuild.rs`) | The reader does it, once the holder fails, is silent or is slow. It asks the catalog for the places then | Keepers that rebuild for others. A node that serves tiles must wait for no other |
| Repair | A member is restored like a copy, from a source that rebuilds, and shares no files. A parity is copied, or folded again (`replicator/refold.rs`) | |
| A job on a striped source | Two more nodes borrow each shard, so the exchange sees three replicas | |

Only a job's very first try at its last stage plans stripes. Any repeat, or another coordinator, makes copies from what the holders have.

## What it gains

On the rig a job reads 1.01 sources, writes 1.44 outputs and sends 2.02 sources, as calculated. These are multiples of the limit, with a 32nd of each output checked.
**Other work kept the machine's load between 85 and 165,** and the rows were not timed in turn, nor against copies. The targets are 1.3 and 1.25 on `even`, and 1.2 on `fat`.

| Stretches on their way; the window | `even`, cumsum | ffill | `fat`, cumsum | ffill |
|---|---|---|---|---|
| 4; 12. It read up to 1.24 sources | 1.77 1.89 | 1.60 1.45 | | |
| 8; 24, and the holder at most 2 ahead (22f4fab) | 1.71 1.69 1.73 | 1.56 1.54 1.54 | 1.60 1.51 1.63 | 1.28 1.40 1.50 |
| 8; 32 | 1.55 1.55 | 1.47 1.41 | | |
| 8; 32, with `--memory 1GiB` | 1.56 1.54 | 1.26 1.45 | 1.33 1.22 | 1.24 1.23 |

The last two rows ran with the first one's reservations of memory. A keeper's pass now reserves 2.5 MB more than there, and a holder's 2.5 MB less, which has not been timed.
An unoptimised build, at loads of 130 to 270, took from 1.35 to 4.1. In some of those runs healthy nodes were judged slow, and stripes dissolved.

[Later work](parity-speed.md) brought these to their targets.

**A wrong guess.** The slow start was first blamed on holders that ran ahead and filled their disks. Holding them back made every run on `even` slower. Lost packets were not the cause either: TCP counted no timeout.

## What was needed before it was turned on, and what is left

1. **Rot that changes no cell** is [found and mended](parity-faults.md).
2. **The fault tests** pass, with [an independent decoder](parity-faults.md).
3. **Reuse** is built, and [a night costs the last rows](precedents.md).
4. **Who gets it** is [built, and its price is measured](parity-choice.md).
5. **Groups are not stored.** They follow from the live nodes, and repair and growth ignore them, so the sets of three nodes whose loss is fatal will accumulate.
   That needs 24 nodes or more, and three losses at once.
6. **Memory.** Rows, their inputs and rebuilding have budgets on top of the others, and [a large smoothing can pass `--memory`](parity-speed.md#memory).
7. **Pictures** are rebuilt while a holder is down, and a node fetches a row's index once for all its readers.
8. **Speed.** [Narrow arrays](parity-speed.md), smoothings of a striped source and kills in mid-job are [still slow](pool.md). Planning ignores slow nodes' paces.
