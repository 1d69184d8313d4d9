# A commit cited a disk that had failed long before

**Found by** the tester of the engine. A node finished its part, and its disk then failed. The job committed on its receipts minutes after `status` had shown that.

**Cause.** The coordinator believed any node that answered it, and the catalog compared only incarnations.

**Fix.** [`Custody`](substitutes-crowded-a-rack.md) admits only nodes that the leader hears. The tally counts every shard again when the members change, and the leader checks the commit against its own, newer view.

**Tests.** `a_finished_shard_gets_another_copy_if_a_storer_is_missed_or_reserved` in the tally's tests, and `a_commit_that_cites_a_silent_node_is_refused` in the catalog's.

**Cost.** A node whose heartbeats are only late gets substitutes, and its stripes give way to copies. A stage that has a silent node begins with one read of the catalog. It was not timed.
