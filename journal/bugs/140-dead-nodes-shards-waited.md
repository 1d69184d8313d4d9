# A dead node's shards waited for the job's end

**Found.** By reading the code. The manual said that a substitute comes after about a second.

**Cause.** To contain a shard that kills its nodes, none went to a node without its source until it had a vote. A node advances all its shards together, so the first vote came at the job's end.
In the simulator, two deaths after 2 s made a job of 9.7 s take 16.6 s. Two other rules switched off once three nodes anywhere in the cluster were down, or late with a report.

**Fix.** A substitute starts at once, and [follows](../scheduler.md#containment) a surviving replica brick by brick. Victims are counted for each shard, and a late report is held only against a node that is polled alone.

**A wrong guess.** Asking for two such replicas would have left out each shard that had lost two, and on a small ring any two nodes share some.

**Tests.** `the_work_of_two_dead_nodes_moves_at_once` and `a_deadly_brick_kills_only_its_replicas`, in the simulator.
