# Beside a slow disk, a commit put all three copies in one rack

**Found by** the tester of the engine, on nine live nodes in three racks. The output was lost with one rack.

**Cause.** The ranking of substitutes took every task to occupy its rack, even that of the slow node being replaced, or of a keeper. All racks then seemed equally crowded. Nothing checked the result.

**Fix.** One rule, `Custody`, says which receipts count together. The tally keeps a shard open until three do, asks only nodes that would add one, and cites those. The leader applies the same rule to the commit.
A refusal costs the job an attempt, and a commit that the catalog finds malformed fails the job, where it used to be sent for ever.

**Choices.** The rule cannot be the same limit always, or a rack that is down or full would stop all jobs. So it gives way as far as the nodes that can take a copy require. Only the coordinator knows which live nodes
have failed to, so the commit lists them. A slow node is not among them. The leader does not count the shards of the layout: the tally makes its shards from that layout, and asserts that none is left out.

**Elsewhere.** A full rack of more than eight nodes used up all of a shard's substitutes. Three failures speak for a rack.

**Wrong at first.** The new rule let one node take two places of a stripe, and the catalog then failed the job. `quorum::occasional::nodes_restart_in_turn` showed it.

**Tests.** `a_slow_replicas_substitute_is_in_its_rack` and the two tests after it, in the tally's tests.

**Cost.** A job waits for a slow node if no other in its rack can take the copy. A commit has one more stored field. It was not timed.
