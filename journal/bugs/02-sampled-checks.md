# Most halos, totals and imported cells were never checked

**Found by** the compute tester. One node that always rounded upwards got 47,318 wrong monthly means committed, and was never named.

**Cause.** In a stage of over two bricks a node, a value was checked until two of its kind had proved right, and after that one time in 32. A reduction's exact sums
and its rounded results were one kind, so the sums proved the node and the results went unchecked. Any node that erred only now and then escaped too.

**Fix.** The sampling is deleted. A witness computes every halo, imported cell, result and total again, except the totals that [the balance confirms](03-last-total-of-a-crop.md).
Checking everything needed two more changes. A witness remembers the opinions that it is forming, since an author that waits sends its question again, and each repeat
would have started another pass. And a job waits at most 30 s for an identical job's total, whose witness may need the memory that the first is holding.

**Tests.** `one_late_error_in_a_large_stage_is_caught` and `one_error_in_an_import_is_caught_before_or_after_its_check` in the simulator. Its flawed node now errs only
now and then in half of all seeds, in any kind of value.

**Cost.** Each pass for a reduction's total, a halo or an import's cells runs on two nodes, where it ran on one and a thirty-second. Files are read twice. An import needs
two nodes that can read its files, unless the others that it is placed on are down.
