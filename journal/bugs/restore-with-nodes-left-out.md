# The first fix of the restore mishandled the nodes that it left out

**Found by** the tester of that fix, and by the developer of repair.

| How it showed | Cause | Fix |
|---|---|---|
| A later `recover` rebuilt the catalog from the backup of a node that still waited for its restore. `recover --restored`, sent to a node that was not put back, hung | Any waiting node pushed the others out of the census, even the node that took it | The census is of nodes like the one that takes it. One that has been left behind answers `unavailable` |
| An empty first node founded a cluster beside nodes that waited for a restore | It counted them as empty | Any node that knows of a cluster stops the founding |
| An emptied machine joined the history that was being undone | It took the first offer | It joins only a history that has a leader |
| A folder that was moved in two passes, or copied with times in whole seconds, was refused as unpacked over | Its log seemed to have been written in place | `moved` skips that check, and equal whole seconds prove nothing |
| A `copied` file that root had made stopped the node | The node tried to make it again | It is left as it is |
| A node with a full disk did not start after the upgrade | The new mark needed a new file | The old one is overwritten |

**Tests.** The last two in the catalog's `tests/recovery/histories.rs`, and those in `node/origin.rs` and `node/format.rs`. Root's file and whole seconds have none.

**Cost.** An empty node joins only once the catalog has a leader.
