# Miscounted losses let one node's wrong value commit

**Found by** the tester of the engine, in three ways, each within the fault model. A dead node and its replacement counted as two losses. Two clean restarts in turn added up
within one vote. Two losses that had long been repaired still counted in a long job. Each time a lone node that rounded wrongly committed its cells, and nobody was named.

**Cause.** A value won once its votes and the known losses made three. The tally and the canvass each counted losses in their own way, from answers and placements that could be old.

**Fix.** A value wins with three equal votes, and the arithmetic of losses is gone (`crosscheck/vote.rs`). Five nodes with two faults still have three sound ones, and any node can borrow a source.
A witness that gives no vote is asked once more, last of all and with a loan, since among five nodes the third sound one may be a replica that is still being repaired.
Votes need not say whether they rest on kept work, nor workers whether they have lost a source, so both are deleted.

**The exception.** Two nodes that are all that is left after a recovery must still serve dates that are decoded from floats. No third voter exists, so both must agree (`witness.rs`).
That counts members and not losses, and such a cluster commits nothing.

**Not chosen.** Counting losses by their place in a replica set would have mended these three, but any count can be out of date by the time that it is used.

**Tests.** `quorum::a_wrong_replica_is_outvoted_although_both_others_are_down` in the simulator failed without the fix. `no_loss_excuses_a_vote` covers the tally, and
`quorum::a_replica_that_has_lost_its_source_still_votes` guards the second try.

**Cost.** While a node is down, a substitute borrows its share of the source and computes it, where it used to copy the output. Spare witnesses borrow bricks for totals and halos too. It was not timed here.
A cluster that has fewer than three sound nodes fails its jobs, and cannot name the node that errs. Votes and reports have changed on the wire.
