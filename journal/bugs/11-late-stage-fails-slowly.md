# A job of several stages took 135 s to fail on a lost source

**Found by** a reviewer of the promises, by killing the three replicas of a shard that a second stage read.

**Cause.** Nobody repairs an earlier stage's output, so any later stage that was stuck was handed to another coordinator, which began again. That was done 16 times,
whatever had been lost. It also lost an append, whose upload no other coordinator can take over.

**Fix.** The same coordinator goes back to the first stage: once for each stage that is stuck, and again whenever a node that held an earlier stage has been lost.
It looks up the sources afresh, and fails at once if some shard of theirs has no live replica. A job is handed on only if the coordinator itself may be cut off.

A job that failed before its last stage listed all its chunks, because none had been made. To list fewer without making the rest would have been untrue, since a resubmit is owed whatever is not listed.
So the later stages now run on the shards that did finish, and give up after 2 s of retries. Such a job can never commit, and its runs have names of their own, so that another coordinator does not inherit their holes.

**Tests.** `stages::` in the simulator.

**Cost.** A job of several stages no longer outwaits three lost replicas for two minutes. It fails as a job of one stage does, and a resubmit reuses its work.
It also does all the work that it can before it fails.
