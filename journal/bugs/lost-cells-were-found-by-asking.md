# A job found out by asking that its cells were lost

**Found by** the tester of the engine, as the rest of [an earlier bug](silent-nodes-kept-a-lost-job-running.md). The simulator counted up to 2,600 messages a brick, and up to 22 s.

**Cause.** Each brick asked every evaluator and witness of what it needed, in every retry. The wait for the lost nodes began only after that, and began again if the coordinator led the catalog.

**Fix.** The coordinator finds the lost shards (`coordinator/losses.rs`), and each worker works out which passes need them (`worker/exchange/losses.rs`). The wait runs alongside the first tries, and a leader passes the job on at once. A stage that only moves cells leaves a lost replica set. Jobs in the simulator fail in 8 to 11 s. The list of a later stage is still too long, since an unfinished shard is of no use to it.

**Tests.** `lost_cells`, in the simulator.

**Cost.** A stripe is lost as a whole, even if a short last row could be rebuilt. Assignments have one more field. Not timed on real nodes.
