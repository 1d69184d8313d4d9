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

**Tests.** `a_wrong_replica_commits_nothing_beside_two_full_disks` and the test after it in the simulator, and `a_failed_task_excuses_no_vote_unless_its_source_is_lost` and
`no_coordinator_takes_its_own_word_that_two_replicas_are_down` in the tally's tests.

**Cost.** A job fails as `full` if two replicas of a shard have no room, or one has none while another is lost. It used to commit through substitutes.
Beside disks on which writes fail, it waits up to about a minute, until one succeeds or the leader counts their nodes as lost. At first it gave up after 8 s, which flawed seed 1123 showed.

**Still open.** A disk that takes no writes now counts as lost within seconds, and a lost node's vote is excused. So a replica that errs beside two such disks
commits alone. The test of this bug first had that trigger, and failed once disks were tested; it now fills the disks, and the first trigger is in `open.rs`.
Holding such a node to its vote would fail every job beside two failed disks. What is left to try is to let it vote without writing.
