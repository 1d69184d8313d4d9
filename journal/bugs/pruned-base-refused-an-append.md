# An append was refused as `gone` when a rival pruned

**Found by** the tester of histories.

**How it showed.** `put` raised `Gone` for a version that it had not named.

**Cause.** The version that the node had opened was pruned before the job was recorded, and that became the request's outcome.

**Fix.** The error is `unavailable`, so the client sends the request again, and it is planned afresh. That covers region writes and jobs too.

**Tests.** Only the tester's script, which is a race. The project has no deterministic test of it.

**Cost.** None. Not timed.
