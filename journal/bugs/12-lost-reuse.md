# Finished work was not reused

**Found by** the history tester, and by a review of the history check.

**A `generate` that was submitted again reused nothing.** Its route turned reuse off, against the manual. It is now on (`cluster/reuse.rs`).

**No earlier work was reused once a node was named or cleared.** Either raised an epoch that is in every key. Now that every shared value is checked, sound nodes' work is right, so the keys stay.
The catalog records the last job before a node was cleared, and that node ignores its own work up to there. A note on the node's own disk would miss a naming and a clearing that both came while it was down.
A job's first tie raises nothing either, since a node that always errs in a scan causes one before it is named. A second tie still drops all work, because nobody knows whose is wrong.
Entries that earlier builds logged replay as they did. `only_a_named_nodes_own_work_is_lost_to_reuse` in the simulator shows it.

The history check excused lost reuse throughout any miscalculation. It now does so only where `status` shows that a node was named or cleared meanwhile, and five planted cases hold it to that.
