# Finished work was not reused

**Found by** the history tester, and by a review of the history check.

**A `generate` that was submitted again reused nothing.** Its route turned reuse off, against the manual. It is now on (`cluster/reuse.rs`).

**No earlier work is reused once a node is named.** That is still so, and `open::` in the simulator's scripts shows it. A brick's key is in its manifest, so all its replicas must use one key, and the only way to
hide a suspect's bricks after it is cleared is to change every key. Now that every shared value is checked, sound nodes' work is right and could be kept. That needs each node to
remember, across restarts, from which job on its own work can be trusted. After a tie nobody is named, so all the voters would have to forget theirs.

The history check excused lost reuse throughout any miscalculation. It now does so only where `status` shows that a node was named or cleared meanwhile, and five planted cases hold it to that.
