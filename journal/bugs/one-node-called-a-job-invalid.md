# One node that miscalculated failed a sound job as invalid

**Found by** the tester of the core. A node rounded wrongly, so a cell did not fit `uint8`, and the job and its resubmits failed.

**Cause.** The tally ended a stage at the first error that no retry could mend, with no vote.

**Fix.** A job is invalid once three nodes have found it so. Until then such a task has merely failed, and other nodes vote. A lone refuser is not named, since the cause may be its view of a file.

**Still open.** By the code, a wrong total that only the balance checks could make three sound nodes overflow. The job then fails, and commits nothing.

**Test.** `a_job_is_invalid_only_once_three_nodes_have_found_it_so`, in the tally's tests.

**Cost.** An invalid job fails when its third node reaches a bad cell, and not its first. It was not timed.
