# One way to staff a shard, and one budget for a job

## Staffing

**Problem.** Substitutes, borrowers and heirs were three mechanisms, with two rules for patience and two for racks. Seven fields, in three structures, said that a node was unusable.
Parity needs nodes that vote on a shard and do not store it, which none of that could express.

**Chosen.** A shard says what it wants: a maker, a holder, or its heirs. One function turns that into a node and a task. Each worker has one of five verdicts. A report lists votes apart from receipts.

- **A copy could pass for a vote.** A replica that had copied a shard reported it as sealed, and a new coordinator, which had asked it to compute, counted that as its vote. Such a node now computes.
- **One excuse was dropped.** A replica that answered the coordinator and failed was excused its vote if two go-betweens could not reach it. Five nodes always have three sound ones, which can borrow, so it bought nothing.
- **A lost source is not a verdict.** It holds for one node and one shard, so it belongs to the task.
- **Heirs are still asked last.** Counted as holders from the start, they could put all three copies in one rack, since they lack the members that are leaving.

## Attempts

**Problem.** Three counters bounded three of a job's five remedies, and two died with the coordinator. Nothing bounded the leader's handovers, or a worker that restarted and was given
the same deadly task. A [half-cut coordinator](bugs/half-cut-coordinator-never-gives-up.md) never reached any counter.

| Option | Why it lost. Only the last was built |
|---|---|
| A fixed number of attempts for a job's life | A job of a day meets more faults than a job of a second |
| A deadline without progress | Sound totals can take a quarter of an hour, and a job may wait its turn for longer |
| Charging each worker's restart | A rolling restart of 300 nodes would spend any small budget |
| Recording every job's progress in the catalog | Writes that a healthy job does not need |
| **A budget that progress fills, recorded from the first setback on** | |

The record is the furthest point reached and what has been spent since. Records are ordered, and the catalog keeps the greatest, so a late or repeated write is harmless.
Totals count as progress, because a reduction finishes no brick of its output until nearly the end.

In the simulator, with dead nodes started again every 2 s, a job that kills all seven nodes fails after 42 deaths, which is six each. A shard that kills its three replicas also took 42.
A smaller budget would spare nodes, but two lost coordinators and one rolling restart by power switch can already cost four of those six attempts.

**A wrong guess.** A generated shard was first to go no further after four silent nodes. An existing script kills four of seven at once, and rightly expects a commit, so the limit is five.
They were also counted within one attempt, and a script then lost eight. Every node that is down now counts.

**Left open.** Restarts are forgiven whenever any shard makes progress, so one deadly shard of a long job is stopped only once the others are done.

## Five seeds that did not end

Each was replayed at [its commit](parity-faults.md#the-seeds). There were four causes, and none was in parity's own code.

| Cause | How it showed | Remedy |
|---|---|---|
| Each attempt chose other substitutes, and their copies of finished shards filled the budget | In 3000000125 over thirty attempts never spent more than 5 of 16 | Only the three nodes that are furthest with a shard count |
| Only its replicas could gather an upload's shard, though they could not reach each other | One node with frayed links had the only copy of a part | Once a replica has failed, other nodes try. A script commits in 3 to 5 s |
| An upload whose part was on a dead node failed only at a moment when nothing else was amiss | With 5% of messages lost, a script had spent only 8 after ten minutes, even with the first two remedies | It fails once each replica has been lost for 8 s, or lacks the same part. The script ends in 18 to 25 s |
| One lost message failed a whole task, if no other node had the bytes | In 3000011114 a scan read a striped source, in a chain of pieces | A call that the network fails is sent up to three more times, if its peer has been heard meanwhile |

The last remedy was switched on in 3000011114 just as its job began, so that the seed kept its course until then. The job ended in 103 s.
A script of the same kind, with two nodes down, did not end in ten minutes, and now commits in 32 to 52 s.
