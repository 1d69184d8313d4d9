# On slow disks, repair fell behind the clients

**Found by** the history check, which once waited 180 s for repair in vain. It repeats with 200 ms added to every sync.

**Cause.** Repair copied three bricks at a time, one set after another, and the shards of one number in turn. With small bricks that is a few
syncs at a time, while clients wait for dozens at once. It also checked and synced each shard that had joined the set meanwhile, although
this node had given a receipt for it. And [new versions inherited the old placement](29-drain-never-ends.md).

**Fix.** Shards of up to 1 MiB are repaired 24 at a time, across all the sets in equal danger. Only those that may share files wait for each
other. A shard that joins a set during its repair counts as whole, unless it is missing or has raised an alarm.

**Wrong at first.** Fetching a batch's manifests used up the slice of time, so most were fetched again and again.

**Tests.** The simulator's `half_dead::writers`.

**Cost.** A node's list of shards gives their sizes. Sets of small shards in equal danger are finished together, and not one by one.
