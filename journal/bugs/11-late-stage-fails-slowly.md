# A job of several stages took 135 s to fail on a lost source

**Found by** a reviewer of the promises, by killing the three replicas of a shard that a second stage read.

**Cause.** Nobody repairs an earlier stage's output, so any later stage that was stuck was handed to another coordinator, which began again. That was done 16 times,
whatever had been lost. It also lost an append, whose upload no other coordinator can take over.

**Fix.** The same coordinator goes back to the first stage: once for each stage that is stuck, and again whenever a node that held an earlier stage has been lost.
It looks up the sources afresh, and fails at once if some shard of theirs has no live replica. A job is handed on only if the coordinator itself may be cut off.

A job that fails before its last stage still lists all its chunks, because none has been made. To list fewer, the later stages would have to run on inputs with holes.
That is open, and `open::` in the simulator's scripts shows it.

**Test.** `stages::a_later_stage_whose_source_is_lost_soon_fails_with_its_own_chunks` in the simulator.

**Cost.** A job of several stages no longer outwaits three lost replicas for two minutes. It fails as a job of one stage does, and a resubmit reuses its work.
