# Two rebuilds waited for each other (112)

**Seen** in `every_pair_can_be_erased_right_after_a_commit_of_parity`: with two nodes erased, a client's read stood still for five minutes, in about one round in six. No release had it.

**Cause, by reading.** Clients that read the same run share one fetch. A run counted as a client's by how its brick was named, and a rebuild names the other places of its stripe in the same way.
So the rebuild of one lost shard waited for a client's fetch of another, which was a rebuild that waited for the first. A rebuild does not need its last place, so this shows only if a further place fails, as one from an outdated list does.
That fits the rounds, in which the client had mostly just turned to another node. 1,900 reads with two nodes killed and no outdated list did not hang.

**Fix.** The reader marks its own sources, and only those share.
