# The last check of 0.6.0

A tester, a model that wrote none of the code, listed the promises, recorded what clients sent and got while nodes failed, and judged the records with a checker of its own.
No cell was wrong, no confirmed version was lost, and no reader saw a stale or mixed one. Three tests had lost assertions, and one sentence of the guarantees was untrue.

It ran unchanged builds as separate processes on one overloaded machine, so no time here is a measure of speed. Each node had an ext4 disk whose power could be cut, and an address that could be cut off.

## The promises

| Promise | Rule in the record |
|---|---|
| Committed cells equal the definition, bit for bit, and stencils equal the unchunked result | Every read is compared with NumPy code that was written from the manual, including the tree of a float sum |
| The same holds for users' functions, `recur`, seams, cascades and reruns | Eight of the 18 recipes use them. Region writes change single cells at the folds and edges, and most jobs may reuse work |
| A reader sees one version, and never an older one than has been reported | A read equals the version that it names. An open, a commit and a job's source are no older than anything confirmed before they began |
| No append or region write is lost or applied twice | Each version of an archive is the one before and exactly one write |
| A committed array survives any two losses | Versions are read during the faults. At the end all are verified, two nodes are erased, and all are read again |
| A failed or cancelled job never commits, numbers are not reused, and every job ends | What clients were told is compared with the final list of jobs |
| A resubmit reuses finished work | It is counted, and not judged |
| Two nodes that miscalculate are outvoted, and a machine votes once | Nodes round upwards while they are also erased, rolled back or restarted. Only such nodes may be named |
| A clone of a voter does not split the catalog | A node's disk starts at another address while it runs on, under the same rules |
| `--memory` is a bound, beside 100 MiB for the program | Each node's peak |
| Repair goes ahead of jobs | A trial of its own, below |

## The recorded histories

Two writers, four analysts and a reader use the Python client. Another client leaves answers unread and bodies half sent, and resets them. Each disk's speed is drawn again every few seconds, down to a twelfth of the usual.
Two nodes at a time are killed, stopped, paused, cut off in one or both directions, erased, rolled back, cloned, or lose power. Or their disks fill, hang, fail or rot. There are also drains, restarts in turn,
power cuts of a rack or of all nodes, and single streams that crawl, stall or are reset. Six bugs were planted in a record, and the checker found each.

| Build | Cluster | Faults | Writes | Jobs | With parity | With substitutes | Reads | Broken |
|---|---|---|---|---|---|---|---|---|
| c0a830c6 | 8 nodes, default bricks | 24 | 39 | 220 | 14 | 117 | 547 | None |
| c0a830c6 | 7 nodes of two disks, 64 MiB, sharing and rims forced | 9 | 23 | 330 | 137 | 173 | 714 | None |
| c0a830c6 | 9 nodes in three racks, otherwise the same | 26 | 61 | 369 | 233 | 256 | 1,016 | None |
| c0a830c6 | 7 nodes, of which two miscalculate or are cloned | 29 | 31 | 169 | 28 | 145 | 575 | None |
| c0a830c6 | 6 nodes of 64 MiB, 14 analysts, bad streams | 19 | 40 | 620 | 55 | 356 | 1,087 | None |
| d15bc0ac | 7 nodes of two disks that fill and fail | 25 | 27 | 137 | 50 | 91 | 406 | None |
| 37609017, a release build | 8 nodes | 25 | 28 | 204 | 78 | 137 | 541 | None |
| 37609017, a release build | 9 nodes in three racks, 64 MiB, sharing and rims forced | 17 | 19 | 164 | 87 | 143 | 497 | None |

No computing job failed unless it was cancelled. Seven writes failed, and said so, because the only node that had a part was lost before the commit. The guarantees allow that.
The second run's faults ended early, and its checker complained, because the recorder's own search for rot outlasted the time allowed for repair.
A clone that could hear its original refused to start. One that could not was held until the leader let it in.

The recorder of the check of 0.4.0, which also covers tokens, backups, exports and clocks, ran three times for 1,291 commits: twice on c0a830c6 and once on d15bc0ac. It found no wrong cell or loss, but complained twice.
Once its own client took 143 s to send an upload's parts. Once all nodes stood still for two minutes while the machine was short of memory, as did an unrelated cluster. That seed then passed.

## Other trials

| Subject | Trial | Result |
|---|---|---|
| [Patches](patches.md) | Five imports of 0.9 to 1.2 GB: with equal racks, unequal racks, racks named later, a depth, and a narrow strip. Each was smoothed while two nodes were erased, paused or miscalculating | Every set had three nodes, in three racks if those were named. Every cell of 20 outputs was right. The strip ran on 37609017, and the rest on c0a830c6 |
| [The scrub of shared tiles](bugs/230-scrub-missed-records-of-shared-tiles.md) | 207 flips near the ends of bricks, and `verify` after three scrubs | It found no damage left. On 7232c914 it did, in two rounds of four. Most flips harmed nothing on either |
| [Cascades](cascades.md) | Random chains of up to 130 turns, with reruns after one changed cell: 128 jobs on c0a830c6, 280 on d15bc0ac and 46 on 37609017 | The bits of NumPy |
| One long job | Restarts in turn, power cuts of all nodes with slow starts, pairs of power cuts, and three nodes lost for good in turn | All 12 jobs committed the right cells |
| Repair beside jobs | Two of seven nodes were emptied, on disks of 8 MB/s | Alone, a margin was back after 6 s and all copies after 8. Beside three users' scans that took 3 to 10 s and 19 to 20. 7232c914 took 8 to 18 s and 27 to 29 |
| [The lone voter](bugs/275-lone-voter-started-from-an-old-copy.md) | 121 starts from one of two or three disks, after those had filled or lost power | 65 were refused, and the rest had every commit |

## What was found

- **The guarantees said that deadly work "cannot spread",** beside known issues that said it could kill more than three nodes. The page now names those cases.
- **With `--memory 64MiB` a node took up to 130 MiB more,** and a release build 109, where the program should take 100. With 128 MiB the bound held.
- **A region write waited 518 s behind one rival writer.** It lost four tries, which the faults had made long, and the client's pause grows with the length of a try. It then committed once. The README had listed this only for datasets.

## Changed tests and promises

Every fault test that changed since 7232c914 was read against its earlier form. No seed, timing or time limit was loosened, but three tests asserted less. 8cc3b992 restored them.

| Test | What it had lost |
|---|---|
| A rerun after an append (21a33d11) | Its bounds on bytes were skipped whenever it hedged or had a substitute, so a bug that caused those excused itself. The simulator now asserts them always |
| Jobs after a slow node | Nothing showed that they still got parity. While the node is slow, 40 shards of 48 now do, where the deleted pace kept 44 or more |
| A crowd of readers | Calls and queues were bounded only for unshared reads, which clients no longer make |

The five promises are unchanged. Three lesser ones are weaker, and the manual says so. A job with parity fails if a shard's three nodes stay down, a purge may fail on a full ZFS, and voters that all change address need a mark.

## Not checked

- Any change after 37609017.
- Real networks, relays, more than nine nodes, and bricks of full size.
- Joined faces, datasets and most of the functions' library under faults.
- A clone with its original's address, and a disk that moves between machines.
- Any miscalculation other than rounding, and a node that the kernel kills for lack of memory.
- The new recorder is not in the repository. [`history/`](../history/README.md) is the one that the suite runs.
