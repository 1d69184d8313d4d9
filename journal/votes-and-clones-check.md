# A check of votes, drafts and clones

A tester who wrote none of them tried to break three fixes: [votes](bugs/emptied-machine-voted-twice.md), [drafts](bugs/draft-counted-lost-copies.md) and [clones](bugs/cloned-voter-split-the-catalog.md).
It ran an unchanged debug build of about 891ef4ea as separate processes, in namespaces with real partitions and power cuts, on an overloaded machine.
Each fix ends the case that was reported. Three other cases were found. The fixes below are the tester's proposals, and the entries in `bugs/` say what was done, with [one more](bugs/copied-folders-were-not-synced.md) for the third.

## Found

### A disk that changes machines carries a faulty vote

Two of five machines round wrongly. A job is cancelled once its replicas have made their bricks. One faulty machine and a sound one exchange disks, as the manual allows for two nodes, and the job is submitted again.
In three runs of three, 224,612 of 524,288 committed cells were wrong, and a sound node was named. With each disk left in its machine, none was.

A kept brick counts as the vote of the process that reuses it. So the sound machine repeats the faulty one's vote, while that votes afresh under the other id. The fix's entry lists this as left, but the manual says that a machine cannot vote twice.

When a copy is let in, the catalog could doubt its earlier work, as it does a cleared suspect's (`doubted_until`). That would miss a folder marked `moved`, a sealed move, and a disk that takes its address and machine id along.

A first try moved the disk in mid-job and emptied the old machine. It gave right cells eight times. Two sound nodes were free to vote first, so that shows little.

### An image from before the upgrade is not held

A voter's disk is imaged under 0.5.0, and the cluster is upgraded. The network parts it, and the image starts with 0.6.0 at a new address, beside two voters.
In two runs of two, both sides confirmed `sst@2`, with different cells. With an image taken after the upgrade, only the larger side committed.

Such a folder has no `home`, and `settle` takes the new one on trust. The manual's promise has no such exception. The folder does remember the cluster's addresses, from which `Link::open` already finds `has_moved`. A change of machine alone cannot be seen.

### Nothing syncs a copied folder

After the manual's sealed move, or its restore from an archive, `status` says that two losses are tolerable, and commits are confirmed. The copied files may still be only in memory, for about 30 s with Linux's defaults.
A power cut then left all three copies of a brick empty, and no node would start. The manual has had the old folders removed by then. It showed in four runs of four, one of them on 0.5.0, and not when the copy was followed by `sync`.

A node should sync its folders' file systems when it starts on a copy.

## Held

Each of these ran once, unless a number is given.

| Fix | Tried | Result |
|---|---|---|
| All | The 13 scripts of the wrong answers and lesser faults of 0.5.0 | All pass. `xr.apply_ufunc` does so by a clear refusal |
| Votes | A paced scan during restarts in turn, emptied nodes, and a kill of all five, twice each | Right cells within 28 s. Some jobs ended before their last fault |
| Votes | A recorded history of 200 s on six nodes, with 20 faults: kills, stops, pauses, cuts, emptied and replaced nodes, wrong rounding and a reservation | 1,784 commits, and the independent checker found no broken promise |
| Drafts | Two nodes that are still filling each lose a disk, while running (twice) or over a restart | The write starts again, and commits with three copies |
| Drafts | A node, or a whole rack, is reserved after the first draft | The same, without the reserved nodes |
| Drafts | A rack is down for the first draft, and returns | The same, in three racks |
| Clones | The leader and another voter are cut off, and their clones take their places. The originals then meet a third voter, before and after a restart | Only the clones' side commits. The originals take their places back once the clones stop |
| Clones | An upgrade from 0.5.0, an early one that is undone, and power cuts after each kind of change | No node stays held |
| Clones | New addresses or machine ids two at a time, two that exchange addresses, a sealed move, and a restore on other machines | No node stays held |
| Clones | All five change at once | They are held and say why. Old addresses or `moved` release them, even with the addresses shuffled. `recover` on moved survivors asks for `moved` |

## Changed tests

The tests that changed with these fixes, with the fixes to labels and with the new formats were read against 7232c914. None is looser, but for two changes that were declared.
Voters that all change address now need `moved`, and hours that xarray has divided stay refused. Five more recipes now have an independent formula as their oracle.
`test_stored.py` compares releases as text (`name < "0.5.0"`), which will fail loudly at 0.10.0.

## Not tried

- Drafts with parity. Their publication checks each place alone, and not a stripe's limits on racks as a commit does.
- A clone with its original's address and another machine id. If the name comes to mean the clone while the original still leads, that leader might log the end of its own tenure, and count itself in the quorum.
- Double votes on totals and halos, clones of nodes with several disks, and clusters with relays.
- Whether the drafts' cases fail on 0.5.0. Each did draft twice, which shows that the check was reached.
