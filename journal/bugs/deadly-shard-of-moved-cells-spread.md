# A shard that killed its nodes moved on if they stalled first

**Found by** the tester of the core.

**How it showed.** A quantile of one long line took too much memory. Its three nodes stalled for some seconds before they were killed, and then other nodes were given the shard and died too, up to nine of twelve.

**Cause.** A stage that only moves cells [leaves a replica set that has gone](lost-cells-were-found-by-asking.md), unless its nodes have reported to the job. Only the first coordinator knew that they had, and the catalog's leader passes a job on as soon as three nodes are lost. Nodes that died within 0.1 s had not reported at all.

**Fix.** Nodes report at once when they take up such a stage. A coordinator that resigns after three of those have stopped spends three points, which tells its successor. Shards move only under the first two coordinators, and not once the budget has been filled again after a setback.

**Wrong at first.** Only nodes that the coordinator had found silent were counted. That passed in the simulator, but on real nodes the leader sometimes missed them first.

**Test.** `a_shard_of_moved_cells_kills_no_other_node_while_its_victims_stay_down`, in the simulator.

**Cost.** One more poll of each node in such a stage. If three nodes are lost and such a job has also lost a coordinator, it can fail although the cells that it needs survive. A resubmit then works. Not timed.
