# An emptied machine voted twice (100)

**Found by** an independent check of 0.5.0.

**How it showed.** Two of five nodes rounded wrongly. One came back in mid-job with an empty disk, and so with a new id. Its old vote stood, it was asked again, and two machines gave three equal votes.
The job committed 224,612 wrong cells of 524,288, and named two sound nodes as suspects.

**Cause.** A ballot counted node ids, and an id belongs to a disk.

**Options.**

| Rule | Why not |
|---|---|
| One vote for each address | An emptied machine may return at another |
| One vote for each host, or each `/etc/machine-id` | A local cluster has one of each, and a reinstalled machine gets a new id |
| Only the members at the attempt's start vote | The old id stays a member for `--dead-after` if the address has changed, so a machine that is emptied and then put back to its old disk still votes twice. A newcomer could also not replace a lost node without a new attempt |
| Drop a vote when its node is retired | The same delay, and a settled shard could become unsettled |

**Fix.** Two processes that ran at one moment are not one node's, whatever their ids. The roster's stamp is a clock for that which needs no date, since each registration raises it.
A vote carries its process's `Presence`: the stamp of its first registration, and the newest stamp that it has outlived. A ballot counts the most equal votes whose spans share a stamp.
Spans on a line that meet in pairs all meet, so that is the same as comparing each pair. Refusals of a cell, which had a count of their own, now go into a ballot too.

A voter hears of a registration up to a heartbeat late, so the asker raises the span to the stamp that it knew when it asked. Later reports extend a span, so a live node's vote counts beside a newcomer's.
A witness that voted before another had started is asked again if nobody else is left.

**Tests.** `a_wrong_replica_that_is_emptied_after_its_vote_does_not_vote_again` in the simulator, and `votes_add_up_only_if_their_nodes_ran_at_one_moment`.

**Wrong guess.** The first test slowed the further nodes' disks, and passed without the fix: the emptied machine did not vote before them. They are now full until it has.

**Cost.** Two integers in each report and opinion. A shard needs one more vote if one of its voters was lost before another started.

**What is left.** Several nodes on one host share its processor, and count as several faults.

**The first fix missed moved disks.** A tester exchanged the disks of a faulty and a sound machine between a cancelled job and its resubmit. The sound one offered the kept bricks as its vote, and wrong cells committed.
A node that registers as a copy, or at another address, now reuses nothing from earlier jobs, by the mark that a cleared suspect gets. The test is `a_node_that_has_moved_offers_no_earlier_work_as_its_vote`.
