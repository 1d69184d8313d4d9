# A sound job failed once a brick had waited 508 s

**Found by** the compute tester. A long reduction on a healthy cluster failed after 547 s, with "node ... is alive, and has not answered for minutes".

**Cause.** Every call was given up after seven sends, although the peer answered pings and was still adding up. The task was then tried again, but only first tries counted
as progress, so the stage was called stuck 8 s later. That second mistake also failed any long job in which every replica had met one passing fault.

**Fix.** A call whose answer must be computed or read in full (`Message::awaits_work`) is sent again at doubling intervals for as long as the peer answers pings.
A stage that has stood still for 8 s starts no more retries, but fails only when those under way have failed too. Other calls keep the limit, so that a read still ends.

**Tests.** `patience::a_job_commits_although_its_totals_take_a_quarter_of_an_hour` in the simulator, and `a_stage_outlasts_a_long_retry_and_fails_with_it`.

**Cost.** A job that cannot succeed fails up to one try later. A node that answers pings and never finishes a total is waited for, once the other replicas have been asked too.
