# Copies of one node's result counted as three votes

**Found by** the tester of the engine. A node erred while both other replicas were down. They returned and copied its output, and the same steps then committed the same wrong cells on a healthy cluster.

**Cause.** A copied brick keeps its cache key, so a later job links it and votes with it. That is sound only if three nodes had computed what was copied.

**Fix.** [No loss excuses a vote](losses-excused-votes.md), and a shard is copied only once it has won. So every copy is of a value that three nodes computed.
Earlier releases left no mark on work that had fewer votes, so `halocline_kernels::VERSION` is raised, which hides all their work from reuse.

**Tests.** `quorum::a_lone_nodes_bricks_are_neither_committed_nor_reused` in the simulator. The fixed keys in `worker/inputs/tests.rs` hold the new version.

**Cost.** The first run of each job after the upgrade reuses nothing.
