# Old machines went on as the nodes that had moved from them

**Found by** two testers of the operator's tools.

**How it showed.** One old machine and its successor took turns to register under one id, and both held that voter's seat. Three old machines elected a leader
of the old catalog, and what they committed was lost.

**Cause.** Only a node at a new address looked for a twin. An old folder shows no sign of having been copied.

**Fix.** The leader lets no node vote or register from a new address while its id answers at the one on record. A moved node that is in use also calls the
addresses that it has left, every second. A twin there stops, unless it was in use first. The guide says to remove the old folders.

**Wrong guess.** An earlier fix marked an old folder for good once it heard from a moved node. It once marked folders that were in use, and so rolled commits back.
This one writes nothing on the old machine, and the call carries nothing that could join two catalogs.

**Tests.** The catalog's `tests/recovery/histories/moves.rs`.

**Still open.** Three old machines still serve the old catalog if they start before the new ones are in use, or cannot be called by them, or if their folders
were last used by an earlier release. `open_old_machines_that_cannot_be_called_serve_nothing` is expected to fail.

If a move is given up and its machines start again, they stop each node of the cluster in use that restarts, until they are stopped. The tester of the fix found that.
Sparing a folder that has been used since the move would also spare old machines that had run for a second.
`open_a_node_restarts_beside_the_machines_of_a_move_that_was_given_up` is expected to fail.

**Cost.** One call a second to each address that a node has left. A node at a new address registers up to two seconds later.
