# A node that missed an abandoned move never joined the next one

**Found by** the tester of the catalog.

**How it showed.** A node was stopped after one `seal`, and stayed off through `resume` and a second `seal`. Once moved, it said for ever that it was sealed.

**Cause.** The catalog awaited a node only under the latest seal, and the node's folder had the first.

**Fix.** The catalog keeps, for each node, the seals that have come and gone since it last registered, and accepts any of them.

**Test.** `a_node_that_missed_an_abandoned_move_joins_the_next`, in the catalog.

**Cost.** One new field in the catalog's state. Not timed.
