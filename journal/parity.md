# Parity that the voters compute

**Problem.** Once the source is read once, writing three copies is what is left of a cold scan's time.

**State.** It works from submit to repair, and is **switched off**. The hidden node flag `--striping always` turns it on for the jobs that a node coordinates, as do the simulator's seeds from 3,000,000,000 on.
[The form of a row](parity-rows.md) has its own entry.

## The design

One voter, the *holder*, stores a shard. The other two are the *keepers* of a stripe of up to eight shards. They compute all eight, and store only parity. Paths are under `crates/engine/src`.

| Part | Chosen | Not built, and why |
|---|---|---|
| The catalog (`state/places.rs` there) | Each place is a replica set of one member, which lists its stripe's other places. States, bytes, moves and garbage needed no change | One set with ten places. Every use of a node's state would have needed a place too |
| Planning (`coordinator/stripes.rs`) | Holders are evened out by bytes, then stripes, and keepers are matched to them. Stripes stay within groups of 12 to 23 nodes | Stripes of neighbouring shards. They store 1.35 copies and not 1.44, but their keepers' links would be uneven |
| One reading (`source/relay.rs`) | The holder reads for whoever asks first. A voter may be twelve stretches ahead, and waits 2 s for a laggard | Shared reading's claims. They need a copy on each voter, and keepers seldom have one |
| Votes (`coordinator/tally/stripes.rs`) | A keeper has a task at each member, so ballots, excuses and substitutes work as before. A shard in a stripe needs one receipt | One task for a stripe. Every rule about who owes a vote would have had a second case |
| The same bytes | Each voter reports an *imprint*, which is a sum of hashes of its stored tiles | The holder's signature. Only keepers need one, since each checks its own sums and the two must agree |
| Rebuilding (`source/rebuild.rs`) | The reader does it, once the holder fails, is silent or is slow. It asks the catalog for the places then | Keepers that rebuild for others. A node that serves tiles must wait for no other |
| Repair | A member is restored like a copy, from a source that rebuilds, and shares no files. A parity is copied, or folded again (`replicator/refold.rs`) | |
| A job on a striped source | Two more nodes borrow each shard, so the exchange sees three replicas | |

Only a job's very first try at its last stage plans stripes. Any repeat, or another coordinator, makes copies from what the holders have.


## What must come before it is turned on

1. **Rot that changes no cell.** In one packed tile, 341 of 123,592 flipped bits decoded to the same cells. The scrub and `verify` pass such a holder, but its bytes no longer fit the parity.
   A rebuild sees that and leaves the tile out, so that tile's row survives one loss fewer, and a lost parity can never be folded again. A leftover copy that another encoder wrote does the same.
   Record the hash of each stored tile with the holder's brick, and check it in the scrub, in `verify` and after each move.
2. **An independent decoder** in the simulator. `copies.rs` now only counts places. Then thousands of seeds, the history check, a recovery with stripes, and forced stripes in a share of all tests.
3. **Keepers reuse nothing.** A row's cache key is ready for it, and its index has all that a vote needs. A holder that links a brick also reads it once more, for its imprint.
   A job that cannot finish does not dissolve first, and a resubmission gets the same stripes only while the same nodes are up.
4. **Who gets it:** `--protect`, `halocline protect`, the rule by links and disks, and the protection and bytes on disk in `info`. A job still reserves room for three copies.
5. **Groups are not stored.** They follow from the live nodes, and repair and growth ignore them, so the sets of three nodes whose loss is fatal will accumulate.
   A stripe that commits after several drains were accepted can also leave one of them with nowhere to go.
6. **Memory.** Rows and rebuilding have budgets of 5/16 and 2/16 of `--memory`, on top of the others.
7. **Pictures** (`reader/sample.rs`) fail while a holder is down. Each run of a degraded read asks the catalog and fetches its row's index again.
8. **Speed.** A scan that uses the tree reads a striped brick again for its total. On a striped source, any of the three voters may be the one to summarise a brick, and not just its holder.
   Planning ignores slow nodes' paces. Reads with nodes down, repair and kills in mid-job have not been timed.
