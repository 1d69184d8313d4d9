# The simulator

## The problem

The worst bugs need two faults at exact moments. Real processes meet those seldom, and never twice. We wanted the real
catalog, store and engine under thousands of fault schedules, each replayed exactly from a number.

## What we chose

- **A paused tokio runtime for each node.** Dropping it is a crash, and not stepping it is a pause. On one shared
  runtime, a node's tasks cannot be stopped as a unit.
- **Our own stepping, not turmoil's.** The platform's traits already replace the disk and network, which leaves a loop
  of ten lines. Its tick grows from 2 to 64 ms while no messages flow. We did not try turmoil.
- **`--cfg tokio_unstable`, for the whole workspace.** We first hoped that biased selects would be enough. Without
  seeding tokio's own random numbers, two runs of one seed sent 16,613 and 15,798 messages.
- **The fakes are as harsh as the contracts allow.** A lost call may hang for ever. A power cut keeps or loses each
  unsynced name on its own. A failed sync loses its writes for good, though they stay readable.
- **Checks go beyond the promises.** A job may fail only for a reason that the record explains: an overflow, a conflict
  or a full disk. One fault in sixteen lasts until the users have finished, so a stall is a failure too. These two rules
  found most of the bugs below.
- **An upload may also fail, if every holder of one of its parts has failed since it began.** The first rule forbade
  that, and a tenth of the seeds broke it. Until the commit a part may be on only one keeper, so that uploads go on while
  two are down. We kept that design. The holders are read from the disks when the part is acknowledged, and a blackout
  is no excuse. An upload failed in 9 of 400 seeds.
- **A crashed node takes one last step.** Tokio drops tasks in an order that depends on their ids, which one program's
  runs share. A seed then ran alike in every new process, but differently twice in one. The last step ends its calls first.

A seed is 5 to 9 nodes, about 20 commits and a minute or two of virtual time. It took 0.9 s of CPU on a busy machine.

## Bugs found

None gave a wrong cell or lost a committed version.

| What happened | Fix |
|---|---|
| A leader that was heard but could not hear kept its followers' leases alive, so the catalog stopped | It falls silent when no quorum answers. Heartbeats from a node that cannot hear no longer count |
| A coordinator with broken links failed a job whose keepers were well | It passes the job on |
| The same when it led the catalog, which then agreed that they were down | A leader's word is no second opinion |
| After a power cut, a coordinator gave up on keepers that were only waiting for the catalog | A job fails only once the catalog has been up for a while |
| A retired node that could still reach the coordinator gave stale receipts for ever | Refused receipts stop counting, and a stand-in copies the shard |
| A chain failed when an earlier stage's copies were lost, since nothing repairs those | A new coordinator makes the stage again |
| Generating failed when a shard's keepers had gone one by one | Any node may generate |
| A power cut lost uploaded parts that had been acknowledged | Their names are synced first |
| A part damaged in transit between keepers was reported as `Corrupt`, which no client retries | It is `Unavailable`, and says to send it again |
| A client retried for ever when all of a part's keepers had been replaced | It is told to start again |
| After a power cut during the founding, voters could not find five nodes | Greetings pass addresses on until there are five voters |
| A flipped bit in a voter's snapshot kept it out for good, and its `Corrupt` reached clients | It drops its files once a leader commits without it |
| A failed flush while catching up ended the log's writer unnoticed | The voter is reopened |
| A failed write was reported as a full catalog | Only a full disk is |
| One full disk refused every job while its node led | Only a full majority does |
| `status` counted a voter that had just been replaced, so it promised two more losses too early | Only active voters count |
| A leader that had lost half its links kept its quorum. Nodes that could not reach it could not rejoin, and a job failed, naming them | Their calls are relayed by another node |
| A node that lost power within 2 s of joining knew only its seeds, and so no node to relay through | It saves the voters as soon as they change |
| After a power cut, one keeper's rotten copy failed a job as `Corrupt` while a good copy's keeper was rejoining | Damage gets the same patience as absence |
| Replies that waited for a paused reader held all of a small keeper's memory for replies, so jobs never ended (1097, 1672 and 2247 at f696d70) | A reply holds it for half a second at most |
| A muted coordinator's keepers came back 0.7 s before it gave up. They had finished long before, so their reports were no progress, and it failed an upload whose parts were all safe (2968) | It passes the job on if any node was absent while the run stood still |
| A repeated edit was refused because its base had been purged since the first try (3237). The HTTP routes did look for the first outcome, but the simulator goes round them | That rule moved into the engine |
| A draining leader wrote the entry that unseated it, and every node lost power before another had it. The voters would vote only for a log with that entry, whose one holder could not campaign, so **the catalog never had a leader again** (4833 at b048be5) | A restarted voter's floor comes from voters' logs alone. No commit can have counted on any other |

The muted coordinator was the second try at one bug. The first fix, made from a log alone, looked at who was absent at the
instant of giving up. Counting a node's return as progress would also do, but then one that comes and goes could keep a hopeless job
alive for ever, and a job is passed on at most 16 times. [Moves](growth.md#what-the-simulator-found) have their own list of bugs.

We chose relaying over having the leader step down. The leader cannot tell a node that it cannot reach from a dead one,
and the next leader's links may be no better. A node greets the leader, then greets it through the voters, and keeps the
first way that answers. In the scripted case it had rejoined 1.6 s after booting. Raft's own messages are not relayed,
so such a voter reports that it is not taking part, and `status` does not count on it.

## Long runs

| Commit | Seeds | Failed |
|---|---|---|
| 9ab37e2 | 0 to 9,999 | 2: the replaced voter in `status`, and the leader with half its links |
| 0f60924 | 0 to 2,499 | 1: the rotten copy |
| 232cde7 | 0 to 9,999 | 0 |
| b668135 | 0 to 9,999 | 0 |
| e4a1003 with 5900daf's change: appends, drains and removals too | 0 to 3,999 | 0 |
| Shortly before fb74cb8, with 7dcd04e's imports | 0 to 5,999 | 1: the leader that unseated itself |
| b048be5 | 0 to 2,794 | 0, but 4833 still failed |
| 7b10004 | 0 to 2,606, and 4833 | 0 |

No scripted case holds the fix for the leader that unseated itself, and its seed will drift as the code changes.

## Can it fail?

We planted seven bugs, and ran 100 seeds on each.

| Planted | Seeds that failed |
|---|---|
| A shard's names are not synced | 53 |
| A brick is not synced | 44 |
| The catalog's log is not synced | 43 |
| The leader reads without a quorum | 2 |
| Stale receipts are accepted | 1 |
| A restarted voter votes at once | 0; a scripted case was added, and catches it |
| Deletion ignores jobs newer than its snapshot | 0; a scripted case was added, and catches it |

The last needs a whole job to fit between the taking of a snapshot and its use, so the scripted case holds snapshots
back for 1.4 s. The random runs do not count copies at the instant of a commit.

To try the rule for uploads, we took out the sync of an uploaded part's name: 12 of 300 seeds failed.

## What it does not cover

The transport, the HTTP API and real threads are outside it, and bricks are tiny. A worker's task runs at one instant,
so two tasks never interleave. A wrong carry sent to one keeper is caught, and tested. A wrong sum made inside the tree
would reach all three keepers alike, and we see nothing that would catch it.
