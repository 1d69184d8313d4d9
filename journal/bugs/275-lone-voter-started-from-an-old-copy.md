# A lone voter forgot its commits if a disk failed beside a full one

**Found by** a script for a suspected issue, with `--copies 1` and two disks. After a restart the latest arrays were gone, with no warning, so their version numbers would have been given out again.

**Cause.** A full disk's copy of the catalog misses changes, and the node goes on with its other copies. Nothing recorded that, since [a start compares what the copies hold](catalog-chosen-by-a-counter.md).
With the current copy gone, there was nothing to compare with. A voter among others catches up from its leader, but a lone one has nobody to ask.

**Fix.** Before a change that a copy has missed is confirmed, that copy is marked with `catalog/behind`. The mark is a hard link, or else the probe under a new name, so it needs no room. Catching up removes it last.
A lone voter refuses to start if its newest log is marked and no unmarked one is as new, and says how to go on. The mark only ever refuses: it plays no part in choosing among copies.

| Not chosen | Why |
|---|---|
| Confirm a change only when every working disk has it | One full disk of eight would stop all commits |
| Refuse a lone voter's start while any folder cannot be read | It would refuse after every failed disk, although the copies are nearly always current. It would also miss a disk that had been replaced or left out |
| Delete the old copy | It may be all that is left |

**Tests.** `a_lone_voter_does_not_start_from_a_copy_that_fell_behind_on_a_full_disk` and `a_lone_voter_starts_from_a_copy_that_has_caught_up`, in the catalog.

**Cost.** One link and one sync of a folder when a copy falls behind, and a sync at each try to catch up. A copy that has missed only a change of no importance is refused too.

**What is left.** A disk that takes no change at all takes no mark. That is so of one that has failed or is unmounted, and may be so of a full ZFS, which was not tried.
If it works again at a start, and the other disks do not, the lone voter still goes back to its catalog. While it runs, a lone voter whose current disk has failed stays silent.
