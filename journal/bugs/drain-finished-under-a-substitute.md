# A drain finished while a job used the node as a substitute

**Found by** reading the code, and then shown in the simulator.

**Cause.** The catalog knows where a job's sources and uploads are, but not which substitutes and keepers its coordinator has chosen.

**Fix.** A draining node lists the jobs that it works on in its heartbeat. It is drained only once it has said that none of those began before the drain.

**Tests.** `a_drain_waits_for_a_job_that_has_the_node_as_a_substitute`.

**Cost.** Heartbeats have one more field. Beside an older job, a drain lasts at least until the node's next heartbeat.
