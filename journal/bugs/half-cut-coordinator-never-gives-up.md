# A coordinator that is half cut off never gave up

**Found** by the simulator, on seeds 1237 and 1616 of the first 2,000. A node had lost most of its links for good, but still reached the catalog through another. A job that it
coordinated retried its tasks for the ten simulated minutes that the client waited. It neither failed nor passed to another node.

**Two causes,** one for each seed, shown by logging whatever renewed the stage's patience.

- In 1237 each retry wrote 4,096 bytes and then failed. Any change in the bytes written counted as progress. After 630 s the worker had written 1 MB, and finished no brick.
- In 1616 an import's first tries were still running after 600 s. The nodes that the coordinator could not reach had no assignment, and the others' tasks took minutes even to fail.
  A stage never gave up while any first try ran, and only a stage that had given up asked whether its coordinator was at fault.

**Fix.** Only a newly finished brick is progress, and an unconfirmed silence ends an attempt even while first tries run. See [attempts](../attempts.md).

**Tests.** `a_coordinator_that_reaches_few_nodes_passes_its_job_on` scripts the fault, and replaces the pinned seed. The tally has a unit test for each cause.
