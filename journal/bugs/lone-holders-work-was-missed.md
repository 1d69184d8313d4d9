# A resubmit with parity computed finished chunks again

**Found by** the tester of the engine, in about one round of ten.

**Cause.** A substitute had taken a dead holder's place, so the shard's only copy was on a node without its source. If the stripe could not be inherited, the shard went back to the source's replicas.
A lone holder was never recalled, on the grounds that the others would read the source anyway. A listing of both jobs' folders showed such a shard.

**Fix.** A lone holder is recalled like any other, and a new stripe prefers the node that has a shard to one that has its source.

**A second cause.** The tester supposed that a holder with fewer of the shard's bricks was chosen. We called that wrong, since in our listing all of a shard's nodes had equally many.
An independent checker then saw it in 5 rounds of 162: a failed job listed a shard's nodes by id, and the first became its holder. They are now listed by how far they got.

**Tests.** `precedents::losses::work_that_only_a_node_without_the_source_holds_is_found`, in the simulator, and `the_node_that_got_furthest_with_a_shard_comes_first` in `engine`. `a_resubmit_finds_the_work_of_stripes_that_dissolved` follows the tester's steps, but never failed.

**Cost.** The recalled holder borrows the source of whatever it cannot link. It was not timed.
