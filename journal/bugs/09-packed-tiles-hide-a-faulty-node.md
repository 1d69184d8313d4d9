# On packed data a miscalculating node was never named

**Found by** the history tester. Decoding a packed tile is float arithmetic. A node that rounded upwards took its sound copies for damaged, failed every task before it could vote,
and then failed every repair. The array stayed at two copies.

**Cause.** A failed checksum was always taken for damage to the bytes, and never put to a vote.

**Fix.** Damage always leads to a copy from another node. If a tile of that copy fails its checksum too, the node has witnesses decode the very same bytes
(`Witnesses::check_decoding`). Damaged bytes give every node the same cells, so nobody is named for them. Otherwise the node is outvoted, set aside and drained.

**Test.** `digits::a_node_that_cannot_decode_packed_cells_is_named`.

**Cost.** One tile is sent to a witness whenever a copy fails its checksum.
