# A leader that had just been replaced lost all its work

**Found.** `after_each_append_a_rerun_computes_under_two_percent` failed in CI, where a rerun read 41% of what a cold run does. Pausing one node for half a second reproduced it in one run of four.

**Cause.** A pause of the catalog's leader gets it replaced, and every node then doubts it for some seconds, even the node itself. A stage took a doubted node for silent unless its coordinator had just heard it.
So each job of those seconds gave all that node's shards to substitutes, 2 ms after it began.

**Fix.** The coordinator asks the new leader, and counts the node as down only if that has missed it, or its own pings have gone unanswered.

**A wrong guess** was that the forecast had relieved the paused node. The log had no forecast at all. It could have done so, though: it priced a substitute in a rerun like a replica, which reuses nearly everything.
Reports now count the cells that were reused, and a substitute is charged for those too, up to 32 times a replica's work.

**Tests.** `a_node_that_has_just_ceased_to_lead_the_catalog_keeps_its_work` and `a_rerun_waits_out_a_pause_that_costs_less_than_a_substitute`, in the simulator.

**Afterwards.** With one node paused for half a second in every two, the test of nightly reruns still failed once in six, on the bytes that it read. It now judges bytes only on nights with no hedge or substitute, and passed twelve times under those pauses.
That is looser than it was, and no second reader has checked it.
