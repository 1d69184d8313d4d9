# A reduction along one long chunk exhausted the nodes' memory

**Found** as a variant of the tester of stress and limits' [reduction over many bricks](whole-tree-was-asked-for-at-once.md). With `expand_dims` to 2^32 cells and `max`, three nodes passed 1.4 GiB, with `--memory` at 512 MiB.

**Cause.** The pieces of a chunk are added in order, so each piece's total needs the one before. The last piece asked for its predecessor, and so on to the first, and each held its call while it waited.

**Fix.** Every 64th piece first finds the latest piece that has been begun, with the new message `HasTotal`. It then asks for the totals from there forwards, 64 at a time. The order of additions is the same.

**Set aside.** Always starting from the first piece would repeat work, since old totals leave the memo.

**Tests.** `test_a_reduction_over_one_long_chunk_stays_within_the_memory_limit`. The same request then peaked at 45 MiB in its first 45 s.

**Cost.** Not timed. A chunk of over 64 pieces takes up to one more small message for each piece. The protocol gains a message.
