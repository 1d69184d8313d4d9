# Finding work that is not on its source's replicas

**Problem.** Reuse is a hard link, and only a shard's replicas looked for earlier work. So a resubmit missed what was finished before [its source moved](second-tries.md).
With [parity](parity.md), keepers computed everything again, and the stripes followed from the live nodes and the shards' sizes, which an append changes.

## Who remembers

| Option | Judgement |
|---|---|
| Plan stripes by a hash | Loads would be uneven, and the plan would not follow repairs and moves. Not built |
| Ask every node what it has | A round of messages before every job. Not built |
| Take the stripes of the output's current version | A failed job has none, and the output's name may change each night. Not built |
| **The catalog keeps a *precedent* for each job whose work may be elsewhere** | Built. It names one when a job is submitted, so a job that has none asks nothing more |

A job records its stripes when it plans them, and its shards' nodes when it fails. Once it commits, its version says both. Of several jobs with the same steps, the one that
made the most of the new output is taken. The latest alone would let a job on a few days hide the nightly one.

An earlier stripe keeps its members, and only a node that is unfit is replaced. A shard with copies goes back to its earlier nodes if none of them would vote on it.
They borrow the source. The present replicas are not made its heirs, since the commit's temporary replica set is merged into theirs anyway, and the job need not wait for that.

## A keeper's row

A keeper that has a row of the same lineage finds its members' keys first, links the row if they are the same, and votes from its index. That vote rests on kept work, so no loss adds to its weight.
The signatures cannot be found again without the members. So a row now stores its attestation, or two rows that were never compared could have passed on a resubmit.

These are the tiles that all voters compute for a cumsum of 636 tiles on seven simulated nodes, in `sim/tests/scripts/precedents.rs`.

| Job | Tiles |
|---|---|
| The first | 1,908 |
| Again, if keepers link nothing | 1,272 |
| Again, also after a drain has ended | 0 |
| Again, with a node down | That node's votes |
| After each of three appends of a day, which changes 4 tiles | 164, 164, 140 |
| With the other protection, and then with each again | 1,272, then 0 |

## What a night costs

Twelve nodes on one busy machine held 4,000 days of 128 by 256 cells, in 128 bricks. An unoptimised build appended three days, one at a time, and the last outputs had the bits of a cold run.
These are the jobs' own counts in MB, which varied by at most 0.2 between nights. The times say little: 0.6 to 1.1 s cold, and 0.2 to 0.5 s for a rerun.

| Job | Written, with parity | Sent | Written, with copies | Sent |
|---|---|---|---|---|
| cumsum, cold | 172 | 423 | 382 | 10 |
| cumsum, unchanged | 1.4 | 6.2 | 1.4 | 6.1 |
| cumsum, a night | 10.7 | 73 | 2.5 | 6.4 |
| smooth, cold | 260 | 454 | 591 | 42 |
| smooth, unchanged | 0 | 0.4 | 0 | 0.4 |
| smooth, a night | 14.1 | 71 | 0.4 | 0.4 |

So with parity a night costs the rows of the last bricks along time, and with copies only their last tiles. Either way the rerun reads all that it shares, which was 161 MB against 379 for the cumsum.

**Folding only the changed slabs was designed, and not built.** The sums of the kept tiles could be copied from the earlier row, which would end the sending. But a row's attestation hashes its members' signatures for both parities, over all their tiles,
and is part of the row's hash. A keeper could find only its own parity's from the old sums. Any other attestation would differ from the one that repair finds when it folds the row again. So a row must first store both signatures, which is 8 kB and a new format.

**Heirs.** An append with a node down leaves the source in temporary replica sets. The rerun then copied 12 striped shards to their heirs, which was 28 MB of an output of 101, and the commit used none of them.
A shard in a stripe now has no heirs.

## A resubmit with nodes down

The history check saw resubmits with parity that reused no whole chunk. Commit 27bacaa excused them, and narrowed the promise. Both are undone.

These are sums over all 21 pairs of seven simulated nodes, for a cumsum of 16 chunks and 128 tiles (`sim/tests/scripts/precedents/losses.rs`). A cold run would compute 8,064 tiles.

| The two nodes die | Copies: chunks reused; tiles computed | Parity, before | Parity, now |
|---|---|---|---|
| Five seconds before | 336; 2,304 | 48; 2,304 | 336; 2,304 |
| As the job starts | 336; 2,304 | 48; 3,584 | 336; 2,304 |
| The same, and one is its coordinator | 336; 2,304 | 48; 5,120 | 336; 2,304 |

So copies too compute a dead node's share again, since two votes from kept work need a third. The first row was only a wrong count, and the other two were lost work.

- **The count** took a brick as reused if any replica had it, but ignored keepers, which vote from their rows. It now counts them. That alone mends the first row.
- **A stripe that dissolved** had three nodes compute each member at once, so as not to wait for its keepers. If those may have it already, one computes and the others copy.
- **A second coordinator** made copies from nothing, and so did a cluster that had become too small for the stripe. The stripe now stays as a *remnant*, whose keepers only vote.
- **Earlier copies** were missed if the one that was chosen as holder died. Its substitute is now a node that has one, and a keeper that has one folds that. A job that wanted parity and got copies now leaves a precedent.

**Rebuilding the dead holder's bricks from the rows was not built.** It moves up to eight times their bytes to one node, where computing reads their source once.
A rebuilt brick is also no third vote, since it repeats what the keepers found. Unless the earlier vote were on record, it would have to be computed as well.

## Open

- A row is folded again whole. Where a shard does not hold whole columns, a row mixes early bricks with late ones, as in the nightly figures above.
- A dissolved stripe's shards are striped afresh, so the keepers that lack a copy compute. So do all keepers if the source has another name, since a row's index holds lineage keys.
- A job with copies that is cancelled, or that the catalog fails, records nothing. Its work is missed if all its source then moves.
- A holder that links or redoes a brick takes nothing from the relay. Keepers that fold more than a window of its shard wait 2 s for it, once.
- A node whose encoder has changed folds other bytes than its holders link, so those stripes should dissolve on every rerun, until one runs without reuse. This has not been tried.
