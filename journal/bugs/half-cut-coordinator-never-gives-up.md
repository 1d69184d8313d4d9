# A coordinator that is half cut off never gives up

**Still open.** No fix has been tried.

**Found** by the simulator, on seeds 1237 and 1616 of the first 2,000. A node has lost some of its links for good, but still reaches the catalog. A job that it
coordinates retries its tasks for the ten simulated minutes that the client waits. It neither fails nor passes to another node. Neither run got as far as its final audit.

**Likely cause,** from reading. The tally gives up only once nothing has made progress for a while, and something in the retries keeps counting as progress: bytes that
are written again, or an attempt that looks like a first try. Whether the quorum of three brought this in is not known.

**Test.** `open_a_job_ends_while_its_coordinator_reaches_only_some_nodes` is expected to fail. A change to any message's timing changes what its seed does.
