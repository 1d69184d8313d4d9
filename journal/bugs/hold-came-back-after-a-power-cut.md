# A moved node was held again after a power cut

**Found by** a tester of the core's fixes.

**How it showed.** Two voters' folders were replaced by copies. As soon as the cluster was healthy it lost power, and one other voter stayed away. The four never elected a leader.

**Cause.** A node gave up its hold in memory, and saved that up to two seconds later. By then it counted as a voter.

**Fix.** It saves its standing before it takes part. If the disk refuses that, the node goes on, and tries again every two seconds as before.

**Test.** `a_copy_that_has_joined_has_no_hold_after_a_power_cut`, in the catalog.

**Cost.** One synced write, made sooner. Not timed.
