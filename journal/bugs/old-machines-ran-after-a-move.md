# Old machines went on as the nodes that had moved from them

**Found by** two testers of the operator's tools.

**How it showed.** One old machine and its successor took turns to register under one id, and both held that voter's seat. Three old machines elected a leader
of the old catalog, and what they committed was lost.

**Cause.** Only a node at a new address looked for a twin. An old folder shows no sign of having been copied.

**Fix.** The leader lets no node vote or register from a new address while its id answers at the one on record. A moved node that is in use also calls the
addresses that it has left, every second. A twin there stops, unless it was in use first. The guide says to remove the old folders.

**Wrong guess.** An earlier fix marked an old folder for good once it heard from a moved node. It once marked folders that were in use, and so rolled commits back.
This one writes nothing on the old machine, and the call carries nothing that could join two catalogs.

**Why it was not enough.** Three old machines still served the old catalog if they started before the new ones, or could not be called. And if a move was given up,
its machines stopped each node of the cluster in use that restarted. [A seal](../seals.md) has replaced the calls. The leader's check remains.
