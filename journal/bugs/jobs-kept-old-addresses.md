# Uploads and jobs kept calling the old addresses after a move

**Found by** the tester of the catalog.

**How it showed.** An upload that was open during a move refused every further part. A running job failed if some moved nodes registered after its coordinator had located them.

**Cause.** A job's record and its coordinator both keep nodes' addresses, and nothing renewed them.

**Fix.** When a node registers at a new address, the catalog rewrites the running jobs' placements, and raises their fences, so that each coordinator locates its nodes again.

**Not chosen.** Looking the address up at each call is not enough, since the engine compares nodes by id and address. A node could then be called under two names, even as its own witness.

**Test.** `running_jobs_get_a_nodes_new_address_and_locate_their_nodes_afresh`, in the catalog.

**Cost.** Every running job is taken up again, as after a change of coordinator, whenever a node changes its address. Not timed.
