# A node's bricks were trusted unread when it returned during its repair, or had forgotten their damage

**Found by** the tester of leads, and the tester of the core. In both cases `status` was healthy with a rotten copy, and two further losses lost the array.

**Cause.** A node read the bricks that it already had only if their set was moving to it. One that got its place back from a successor was taken for one that had merely restarted, and the successor deleted its sound copy.
So was one that had reported damage, and had then lost the file's mark in a power cut.

**Fix.** The catalog tells a node which sets it must read: those in which its word lets a running node delete copies, and those in which it reported damage before its last start.

**Tests.** `a_node_that_returns_during_its_repair_reads_its_bricks` and `damage_that_was_reported_is_mended_although_its_mark_is_lost_in_a_power_cut`, in the simulator.

**Cost.** Those sets count again only once they have been read. A restart during the repair of a failed disk may thus read most of the node. This was not timed. A set's record and a node's holdings each have a new field.
