# A job put its output on a node that was drained or reserved

**Found by** the testers of parity, of the catalog and of the leads. `node drain --wait` returned while a job used the node as a substitute or a further voter, and the job then committed a copy there.
Reserved nodes got their full share of outputs, so stopping two could leave a stripe with no loss to spare.

**Cause.** The catalog does not know which nodes a coordinator has asked, and the commit looked at neither drains nor reservations.

**Fix.** The catalog refuses the receipts of a draining node that keeps nothing, and the coordinator has other nodes copy its shards. [`Custody`](substitutes-crowded-a-rack.md) admits no reserved node, though one may still vote.

**Not chosen.** Holding a drain for every job that was running when it began would make it wait for jobs that never touch the node. Refusing every draining node would make the next append copy all of that node's share at once.

**Tests.** `a_node_that_has_been_drained_meanwhile_gets_no_part_of_a_version` in the catalog, and `a_finished_shard_gets_another_copy_if_a_storer_is_missed_or_reserved` in the tally.

**Cost.** A reservation dissolves the stripes that are being made on its node, and a reserved replica's shards are copied to a substitute even while it runs. It was not timed.
