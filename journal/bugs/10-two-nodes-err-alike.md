# Two nodes that err alike outvote a sound one

**This is open.** It was found by reading, and `open::two_nodes_that_err_alike_commit_nothing_wrong` in the simulator shows it. The fault model allows two miscalculating nodes,
but two equal votes win, and an author needs only one witness.

**What is needed.** A value is safe from two faults only if its agreeing votes and the known losses reach three.

**What was tried.** `Ballot::decide` was made to wait for three equal votes, unless the rest were excused. The two faulty nodes then committed nothing, and the job failed as `corrupt`.
But so did the jobs of four scripted tests in which just *one* node erred, and that node was never named. Two against one looks the same whether the two are right or wrong, and only
three nodes have the source. It would also make every shard, total and halo wait for its slowest replica. That is worse than the bug, so it was undone.

**What could work.** No fix can use only the three replicas, so a split vote must bring in two more nodes, which copy the source and compute.

- A job that meets a split vote starts again with five nodes for each shard, and three equal votes win. `Sources::borrow` already lends a worker an earlier stage's shard.
- It must lend a source's shard too. A node deletes any shard of a version that it is not a replica of, so the catalog would have to know of the loan.
- Every total and halo needs two witnesses, and a replica that is only slow must be replaced by a borrower and not by a copy.
- Plans, labels and imported cells need no source, so those votes need only a second witness.
