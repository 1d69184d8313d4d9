# A voter that only one node could not reach could be named as lost

**Found by** a reviewer of the recovery.

**How it showed.** The recovery passed over that voter's log, which alone had a committed version.

**Cause.** Only the node that ran the recovery decided who was silent.

**Fix.** Every node that takes part greets the silent voters, and one answer refuses the recovery.

**Test.** `a_voter_that_answers_any_node_cannot_be_named_as_lost`.

**Cost.** A recovery takes one greeting's timeout longer.
