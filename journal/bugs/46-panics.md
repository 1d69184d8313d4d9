# A panic stopped node after node

**Found** by the compute tester. With the dashboard open, `sst * depth.smooth(...)` aborted its coordinator, and then each successor.

**Cause.** The map of bricks laid a stage's region over the output's layout, and indexed past its axes. Any panic aborted its node. That
assumes that faults are independent, but work is deterministic and is retried elsewhere.

**Fix.** The map uses the stage's own layout and dimensions. A panic in a request, a peer's call, a read of the catalog, a task, a memoised
value, an export or a job's driver now unwinds, and becomes an `internal` error (`core/src/panics.rs`). Work that is handed to another
thread inherits this. Raft, the catalog's state and the replicator's loops still abort. The simulator fails on any contained panic, so
containment hides no bug from it.

An overflowing stack or a failed allocation does not unwind. A node that aborts now records the jobs that it had in hand, from its signal handler,
and after two such aborts it fails them as `internal` (`platform/src/real/aborts.rs`). Counting handovers or unclean stops instead would have failed sound
jobs on nodes that are merely killed. For the same reason, a node that the kernel kills for its memory leaves no record.

**Test.** `a_panic_fails_its_job_and_stops_no_node` in the simulator panics on every node at four steps of a job.
`test_the_map_of_a_stage_on_another_grid_has_that_grid` shows the map.

**What went wrong on the way.** A worker that answered its assignment with an error counted as down, so containing the panic there was not
enough to fail the job.

**Still open.** Work for which the kernel kills a node is handed on without limit (`test_open_bounds.py`). The node gets the same `SIGKILL` as from an
operator. The kernel's count of such kills covers a whole machine or control group, and names neither the process nor the job. So counting by it could fail sound jobs.

**Cost.** A thread-local flag is set at each poll.
