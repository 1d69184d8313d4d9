# Making parity pass what copies pass

**Problem.** [Parity](parity.md) may become a default only if it survives all that three copies do. Its own tests passed, but they were few, and they shared the store's decoder.

## Rot that changes no cell

In one packed tile, 341 of 123,592 flipped bits decoded to the same cells. A brick's hash covers only its cells, so the scrub and `verify` passed such a holder.
Its bytes no longer fitted the parity, so its row survived one loss fewer, and a lost parity could never be folded again.

A brick's file now records the hash of each stored tile, in what older releases take for padding. The scrub and `verify` check those, and so does every move.
That cannot find a brick that was written with other bytes, so they also compare the hashes with the row's index (`replicator/fit.rs`).
After a restart only one brick of each shard is compared, since a restart must be quick.

## What found faults

The simulator ends each run with a second decoder (`sim/src/decoder`), which does without each pair of a stripe's nodes. It found no fault in the format.
Running the **existing** tests with parity forced on found far more than the seeds did.

| Fault | Found by | Remedy |
|---|---|---|
| A repairing node could not ask the catalog for 160 s. Repair's look-ahead, which was not being polled, held its eight turns | The history check | Rebuilding runs as a task of its own. A simulated test of 24 small outputs did not bring the stall about, and was dropped |
| A repair or a move wrote each version's bricks again, where they had shared files | Forced tests | A member links bricks and tiles whose hashes match the row's index. A parity links rows with the same keys, if its manifest's hash then matches |
| A new node never finished joining beside a stream of jobs, since each output had new sets to even out | Forced tests | It takes no place in a stripe that was planned after it joined |
| A job failed with two nodes down, since a keeper did not fall back on its own copy of the source | Forced tests, and one seed | It does now |
| A job failed with "a shard is unprotected". Losing a node did not review its stripes, so a stage could seem finished without a whole one | One seed | It does now. That cause was found by reading the code, since the seed takes another course with the remedy |
| A stripe that committed after several drains had been accepted left one with nowhere to go | Reading the code | The catalog refuses that commit, and the job makes copies |

Before those remedies and [reuse](precedents.md), 17 of 166 simulated scripts and 12 of 148 tests of real clusters failed with parity forced on.
The others among them count copies, readings or reused bricks, or time a job beside a slow disk. None lost data or gave a wrong answer.

## The seeds

| Commit | Seeds, about | Of those, with a node that miscalculates | Failed |
|---|---|---|---|
| ddcc041 | 1,680 | 760 | 3 |
| ad73350, with the remedy for joining | 830 | 390 | 1 |
| a2ef87f, which has reuse | 760 | 340 | 1 |
| 6a03efc | 700 | 280 | 1 |
| 724118d, with the review of stripes | 380 | 150 | 1 |
| With the remedies for jobs that did not end. 570 of these had no parity | 1,720 | 400 | 2, from [a disk's label](disks.md#a-label-that-rotted-twice) |

No seed lost data or gave a wrong answer. Two of the earlier failures are in the table of faults. In each of the other five a job had not ended after ten minutes, and [the causes](attempts.md#five-seeds-that-did-not-end) are fixed.

- In 3000000125 and 3000000655 at ddcc041, 3000004230 at a2ef87f and 3000014042 (`--flawed`) at 724118d, it was an upload, which has no parity. It kept passing between coordinators, while some replicas lacked a part and could not reach the one that had it.
- In 3000011114 (`--flawed`) at ad73350, it was a scan beside an isolated node, while calls between the others kept failing too.

## Too few nodes

Copies are repaired in full on any three nodes. A stripe of ten needed ten, so the third lasting loss among twelve nodes left it able to lose only one more.

| Option | Disk, in copies, on nine nodes | Judgement |
|---|---|---|
| Run the job that converts to copies | 3, beside the old version | It takes a version number, can conflict with its owner's jobs, and leaves retained versions short. Not built |
| Copy every member, and then drop the stripe | 3 | A version's record would change, under running jobs that still rebuild from its parity. Not built |
| Give the empty place to one or two nodes that have others | 1.25 or 1.38 | Two losses could then take three places. Not built |
| **Give the empty place three members** (`state/places.rs` in the catalog) | 1.5 | Built. No two losses can take it, so they still take at most two places |

The engine needed no change, since a place was a replica set already. The catalog's test goes from eight nodes down to three, and compares each margin that is claimed with every pair of losses.
A place stays tripled when nodes are added. `verify` has all its copies read, and so mended, but counts only the first.

## Where parity is still weaker

- **Identical jobs in flight.** Four of them wrote 2.6 times what one writes.
- **Lost messages.** A rebuilt tile needs many calls to succeed, where a copy needs one of three. Lost calls are sent again, which takes time.
