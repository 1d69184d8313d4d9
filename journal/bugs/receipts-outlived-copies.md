# A commit cited copies that had been lost while the job ran

**Found by** the storage tester, who deleted a running node's shards in mid-job. The version was called healthy with two copies.

**Cause.** The store answered from memory whether it had a brick, and a worker repeated a receipt for as long as the job ran. If the node did
miss the files before the commit, it dropped the alarm, since no version had that shard yet.

**Fix.** Sealing a shard and taking an upload's part look for the files on the disk. A worker looks again before it reports, up to four times
a second, and takes back the receipt of a shard that has gone (`worker/receipts.rs`). An alarm is kept until the shard's job has ended. So a loss
between the last report and the commit is repaired like one just after it. A restart already voided a node's receipts.

**Tests.** The simulator's `half_dead::receipts`, and `a_shard_is_not_sealed_once_a_brick_has_vanished` in `store`.

**Cost.** One `stat` for each brick at the seal, and at each look. A node with many bricks looks less often: every 2 s with 10,000.
