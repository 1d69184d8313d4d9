# A shard that killed its replicas went on to kill other nodes

**Found by** a sweep of seeds of `a_shard_that_kills_its_replicas_fails_its_job`. Five of 31 passed its bound, and one killed nine nodes of twelve at once.

**Cause.** A shard may leave its source if a node is at it and only slow. A node that the leader missed counted as slow, and so did each victim as it came back.

**Fix.** A shard that nobody has made stays where it is once three of its nodes have stopped. After a setback, a node that the leader misses is no reason to move it. An attempt that ends with three restarted nodes down again also costs three points.

**Wrong at first.** One try left out every missed node, which delayed the substitute of one that cannot call out. Another left out only nodes that were seen to restart, but a new coordinator has seen none, and one seed still killed nine.

**Tests.** `a_shard_that_kills_its_replicas_kills_no_other_node`, and the first script in its original form.

**Cost.** None known; not timed.
