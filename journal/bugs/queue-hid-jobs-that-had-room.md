# One user's jobs kept another's in the queue

**Found by** the tester of stress and limits. One user's only job waited behind 1,200 of another's, and a tiny job with a mask waited for the end of a huge one.

**Cause.** A coordinator told the leader only of each line's first 64 waiting jobs, which could all be of a user with no room. One job with a large plan could also take all of the line for such jobs, which mixes sizes.

**Fix.** The leader also hears of each user's first four jobs on each set of nodes, up to 64 more a user. A job with a large plan counts for at most three quarters of its line,
and one that is far smaller than all that run there may use as much room again.

**Set aside.** A line of such jobs for each size would give each size a quarter of the memory.

**Tests.** `a_flood_hides_no_job_of_another_user_or_on_other_nodes_from_the_leader` and `a_heavy_job_waits_for_no_far_larger_one`.

**Cost.** Not timed. Calls to the leader can list more jobs, and jobs with large plans may count for half of `--memory`.
