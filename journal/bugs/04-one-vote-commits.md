# One replica's word was committed beside two full disks

**Found by** the history tester. With two replicas' disks full, the third, which rounded upwards, got 30,046 wrong cells of 32,000 committed.

**Cause.** A lone vote must win when both other replicas are lost, or no job would survive two deaths. But any failed task counted as a loss. So did any failure of a
witness, a silence that only the third coordinator saw, and a witness's late heartbeat.

**Fix.** A vote is excused only by a loss that the fault model counts.

- A replica or a witness that fails says whether its own copy of the source is damaged or missing. No other failure excuses it.
- A replica that is silent or failing is excused once the leader has missed it, or two go-betweens cannot reach it either. That replaces the third coordinator's privilege.
- A witness that the leader has missed must also be silent to the node that asks.
- A replica that was passed over in an earlier stage used to fail in the next, for lack of that stage's cells, and was excused. Two such replicas left one vote with no
  lasting fault at all. It now copies those cells and votes. For an append that is also far less to copy than the shard that it was sent before.

At first only a silent replica could be excused. Flawed seed 175 then failed a job: a node with one link left, to the coordinator, answered it and failed every task.

**Tests.** `a_wrong_replica_commits_nothing_beside_two_full_disks` and the test after it in the simulator, and `a_failed_task_excuses_no_vote_even_if_the_catalog_misses_its_node` and
`no_coordinator_takes_its_own_word_that_two_replicas_are_down` in the tally's tests.

**Disks that take no writes.** The leader counts such a node as silent within seconds, and a failing node that it had missed was excused. So a replica that erred beside two of them
still committed alone. A node that answers is now never excused on the leader's word. Further nodes borrow the source and vote in its place, as they do in [a dispute](10-two-nodes-err-alike.md).
Letting it vote without writing was the earlier plan, and is not needed: a commit takes three nodes that can write, and each of those can compute.
`quorum::a_wrong_replica_commits_nothing_beside_two_whose_writes_fail` in the simulator shows it.

**Cost.** A substitute for a replica with a full or failing disk fetches that replica's share of the source and computes, where it used to copy the output.
