# A node that borrowed the source filled its disk, and waited for a stalled lender

**Found by** the tester of [the quorum of three](10-two-nodes-err-alike.md), which had caused both.

| What happened | Cause | Fix |
|---|---|---|
| With disks 95% used and one node down, a job with 5 MB of output failed as `full` | A borrower kept every brick until the job ended, and no room had been set aside for that | It makes four bricks at a time, keeps four more, and deletes them all when its task ends |
| A job that met a newly stalled disk took 86 s, and not 8 s | That node answers pings, so it was asked first for a third of the bricks, and each waited 3 s | A borrower first asks the lenders that have voted, or the author. Any call asks last the nodes that the leader has missed |

**Test.** `quorum::a_borrower_keeps_few_bricks_and_does_not_wait_for_a_stalled_lender` in the simulator.

**Cost.** A node that is both a spare witness and a substitute may fetch the same brick more than once.
