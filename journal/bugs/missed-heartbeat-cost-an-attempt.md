# A missed heartbeat cost a job an attempt

**Found by** CI. With one message in twenty lost, a scan committed but had spent an attempt, on two of 18 seeds.

**Cause.** The leader refuses a commit that cites a node which it does not hear. The coordinator paid for that as for a restart, although every receipt was still good.

**Fix.** A coordinator takes three such refusals for nothing. It pays for later ones, so that they cannot become a loop.

**Tried or guessed first.** We suspected the roll call before a commit. A trace showed no retry of a stage, and then the refusal.

**Tests.** `a_scan_of_a_striped_source_gets_through_lost_messages_in_one_attempt`, unchanged. It passes on all 18 seeds.

**Cost.** A job whose commits are always refused fails three refusals later.
