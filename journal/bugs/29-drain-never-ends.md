# A drain or a move never ended beside clients that kept writing, or an abandoned upload

**Found by** the fault tests and the history check.

**Cause.** Each output was stored where its source was. For a client that writes each version on the last, that was always the set that had
yet to move. An open upload held every node that it had been placed on.

**Fix.** The source's replicas still compute a shard. If the source is in a temporary set, the members of its target copy the shard before the
commit, which then cites them (`tally/heirs.rs`). So the temporary sets stop growing. A draining node that an open upload has held for 15 s
lists other nodes as its replicas, hands them its parts, and only then leaves (`ingest/leaving.rs`). An open upload keeps no former
replicas, since it reads its base only when it is finished.

**Wrong at first.**

- Only appends were redirected, one member at a time, and only once both sets were whole. The new node took the place of a maker, which cost a vote.
- The leader took a node out of an upload without moving its parts. That could drop a part's only copy, and could not be done for a second node.
  It also waited until the node was sent no part of any upload.
- An upload whose coordinator had died or passed it on, and whose client had gone, did not count as open. The core tester found that. It is now reopened.
- The nodes that a commit cited, and those that took over an upload, were chosen with no regard to racks. A tester lost bricks with one of two racks.
  The tests are `heirs_never_put_all_the_copies_in_one_rack` and `a_recruit_comes_from_another_rack`.
- Only settled members of the target were asked to copy. The backlog then grew ninefold while one of them was filling.

**Tests.** The simulator's `half_dead::writers` and `half_dead::moves`.

**Cost.** Three more kinds of step in the log. A job whose source has yet to move waits for one copy of those shards over the network, and that
copy shares nothing with older versions. A draining node asks for the status every 5 s.
