# Checking parity, several disks, backups and reservations

A model that wrote none of these features used them on real local clusters of 5 to 13 nodes, through Python, the command line and HTTP.
It found no wrong cell, and no loss within the fault model. It found that a node which returns late could replace sound copies with rotten ones, which is fixed.

Every answer was compared, bit for bit, with NumPy code written for this check. The cells were multiples of 1/64 with gaps and land, so that a sum is exact in any order.
The builds were optimised debug builds, from b3b8ae44 to the code of 895f5dfe and 64c7b1c8, some with edits that had not yet been committed. The machine's load was about 100, so no time here is a benchmark.

## The promises

| Promise | From | Checked by |
|---|---|---|
| Committed cells equal the reference, also at chunk edges, whatever crashed or ran twice | Guarantees 1 and 4 | Every run below |
| A reader sees one whole version, and never one older than a reported commit | Guarantee 2 | Load |
| A commit is on live nodes, and survives the loss of any two | Guarantee 3; invariant 1 | Erasures, all pairs, dead nodes at the commit |
| A job may fail only with its unfinished chunks; a failed or cancelled job never commits; a resubmit reuses work | Guarantee 5 | Load, cancels, three nodes down |
| A conversion keeps the cells; an archive never has parity; an append to an output gives copies | [Protection](../docs/protection.md) | Erasures, refusals |
| Parity matches its members, both keepers agree, and nothing is folded twice | Invariants 2, 4 and 5 | Only by their effect: all pairs, nights, faults in mid-job |
| Repairs, moves and layers keep a tile's bytes; files count only for their own place; nothing is deleted early | Invariants 3, 7 and 9 | Erasures after drains, repairs, late returns and old disks |
| A version decodes after all others are purged | Invariant 6 | Erasures, nights, all pairs |
| No node has two places of a stripe, and no rack more than two | Invariant 8 | All pairs, racks |
| Whatever is decoded is checked before use | Invariant 10 | Rot |

The invariants are the ten of parity's design.

## What ran

| Run | What it did | Result |
|---|---|---|
| Erasures | Two nodes were erased just after a commit, an append or a region write and its rerun and purge, a conversion either way, a resubmit, a restore, a drain, growth, or a job on a striped source. With them gone, the output was read by Python and HTTP, drawn, exported, and used by a job | 36 rounds on 6, 9 (three racks) and 12 nodes, all exact |
| All pairs | After an append and a rerun, with the earlier version and the source purged | 66 of 66 pairs of 12 nodes |
| Nights | Four plans were rerun after an append, a region write, a cancel, a drain, rot in half the files of two nodes, or with nodes down or emptied. Then a purge, and two erasures | 35 nights on 7 and 12 nodes, all exact |
| Faults in mid-job | Two nodes, at times with the coordinator, were killed, erased or paused in a job of 210 MB. Two others were erased once they were back | 24 jobs, all exact |
| Dead nodes at the commit | One or two nodes died in mid-job and stayed dead. Two more were killed before any repair | 14 jobs, 11 with parity, all exact |
| Load | Two writers and a reader, with kills, erasures, pauses, rot, lost disks, drains and blackouts. The record was checked afterwards | 1,446 commits, 1,605 reads and 126 faults on 8 to 12 nodes. Only cancelled jobs failed |
| Rot | Files of two nodes were flipped, deleted or swapped, and then read, reused or drained. Or one rotted and another was erased | 16 rounds, all exact, also after two further erasures |
| Cancels | Half-way, and resubmitted, at times with a node down or with rot | With a node down, 424 and 434 of 448 bricks were reused. Before [precedents](precedents.md), 153 and 163 were |
| Three nodes down | Beyond the model | Reads gave an error. A job failed in 9 s with 78 of 160 chunks listed, and its resubmit was exact |
| Racks and types | Each of three racks was erased. Other types, a reduction, one cell and an array of NaN each lost two nodes | All exact |
| Disks | With three on each node, one disk on each of two nodes vanished, was replaced or went back to an old image. A fourth was added. Two other nodes were then erased | 6 rounds, all exact |
| Backups | Of striped outputs with two nodes erased, and with two killed meanwhile. Restored on 5 nodes, and on 6 while two were erased | All exact. A damaged pack was named, and nothing was restored |
| Reservations | A second was refused. The reserved node got no new files, and its silence started no repair. Nodes returned late in 10 rounds, four of them with rot, and two others were then erased | All exact, after the fix below |

## What was found

- **A node that returned late took its places back unread.** Repair had finished, and `verify` counted 336 of 336 good copies. The node came back with flipped bits, its successors deleted their copies,
  and `verify` then found 30 damaged in an array with copies and 51 in one with parity. After one such return and two erasures, a striped array could not be read.
  Since 64c7b1c8 the node reads its copies first, and the same script finds 336 good ones in both arrays.
- **A resubmit computes again what a dead holder had finished.** The history check, run for 90 s with `--parity --as-if-large` on nine nodes, found 1,610 versions right, but broke its rule `no-reuse` once.
  With two nodes down, a job reused two of its four bricks, and the other two touched all three chunks. This has [been fixed](precedents.md#a-resubmit-with-nodes-down).
- **`verify` of a version that is purged meanwhile** reports damaged copies and lost bricks, and not that the version is gone. This was seen once, and has been fixed.
- `verify` once counted two copies as unreachable just after `status` had said `settled`. The cells were exact, and the cause was not found.
- **Parity saves less on a small cluster.** It took 2.1 to 2.2 copies on 6 nodes, 1.7 to 1.8 on 9 in three racks, and 1.3 to 1.4 on 12. A job that loses its coordinator gives copies.

**A false alarm, probably.** One striped output could not be read without a node that was killed about when it committed, and two more. That run had not recorded which came first.
In 28 further jobs, a node was known to die first, by as little as 0.2 s. No commit cited it.

## Changes to existing fault tests

These are the changes from 40464995 to 724118db. Those that only add cases, or follow a changed signature, are left out.

| Test | Change | Verdict |
|---|---|---|
| `catalog/src/state/tests/sets.rs`, `catalog/src/tests/losses.rs` | A returning replica is `Filling`, not `Former` | As strict. Both still demand one exact state that is not settled, and the first still demands that the node is a source. Neither could see the rot above |
| `sim/tests/scripts/stripes.rs`, `striped` | At least 14 striped shards, in place of 5 stripes | Stricter, since a stripe on seven nodes has at most three |
| The same file, `a_striped_source_is_supplied_by_its_holders` | No borrowed tiles, in place of a bound on all bytes sent | Stricter on borrowing. **Weaker on traffic,** since a tile that is relayed twice now passes. It guards speed only |
| `sim/tests/seeds.rs`, several disks | Four seeds of each of three kinds, in place of twelve of one | Wider, but **eight seeds were dropped.** All twelve passed when run for this check |
| `sim/src/audit.rs` | `disks`, `.disks`, `probe` and `epoch-*` may outlast the last purge; stripes are decoded | Stricter on stripes. **A little weaker on leaks,** since those names are excused on a node with one disk too |
| `sim/src/faults.rs`, `nemesis.rs`, `rot.rs` | A fault strikes some of a node's drives. A node is emptied if it refuses another node's old disk, and restarted at the end if it lacks a disk | As strict. With one drive the draws are the same, and the excuses cannot apply |
| `sim/src/copies.rs`, `decoder` | Files are found on any drive, and one on two drives counts once | As strict |
| `sim/src/client.rs` | Outputs count as archives unless striping is `Always` | The same for `Never` and `Always` |
| `cluster/losses.rs`, `cluster/growth.rs`, `stalls/slow_nodes.rs`, `history/tests/test_faults.py` | The same bodies also run with parity | Stricter |
| `coordinator/stripes.rs` | A holder may have 106% of its share, not 110% | Stricter |
| `python/tests/conftest.py` | Some files of tests run with parity, in place of copies | The same assertions, but those files no longer cover outputs with copies |

## Not covered

- Cut links, miscalculation, full disks, disks that give errors or hang, and the loss of unsynced writes. The data was in memory, and nodes died by signal.
- Rounding, since the sums were exact; arrays above 210 MB; more than 13 nodes, and so stripes in several groups.
- The bytes of rows on disk, which only the simulator's decoder reads. A recovery of the catalog, and an upgrade.
- Backups to S3, and their owners, ttls and quotas.
- The rule by which `auto` chooses parity. Every job here asked for it.
