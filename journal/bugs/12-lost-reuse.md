# Finished work was not reused

**Found by** the history tester, and by a review of the history check.

**A `generate` that was submitted again reused nothing.** Its route turned reuse off, against the manual. It is now on (`cluster/reuse.rs`).

**No earlier work was reused once a node was named or cleared.** Either raised an epoch that is in every key. Now that every shared value is checked, sound nodes' work is right, so the keys stay.
The catalog records the last job before a node was cleared, and that node ignores its own work up to there. A note on the node's own disk would miss a naming and a clearing that both came while it was down.
A job's first tie raises nothing either, since a node that always errs in a scan causes one before it is named. A second tie still drops all work, because nobody knows whose is wrong.
Entries that earlier builds logged replay as they did. `only_a_named_nodes_own_work_is_lost_to_reuse` in the simulator shows it.

**That fix at first kept wrong work,** as its tester found. A node that errs while two others are down commits unchecked, which is beyond the model, and sound nodes copy its bricks under their keys.
After it was named, the same plan linked those copies and committed the wrong cells again, with no fault left. A run now tells the catalog when it takes any value on fewer than three equal votes,
and the next naming then drops all work. That costs a few writes to the catalog for each stage while a replica is down. `copies_of_a_lone_nodes_bricks_are_not_reused_once_it_is_named` shows it.

The history check excused lost reuse throughout any miscalculation. It now does so only where `status` shows that a node was named or cleared meanwhile, and five planted cases hold it to that.
