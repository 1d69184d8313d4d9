# A disk that changed machines in mid-job carried a faulty vote (111)

**Found by** a tester, and by reading the code for [restarts](../restarts.md).

**How it showed.** Two of five machines round wrongly. While a job ran, one of them exchanged folders with the third replica. In two runs of three, 117,627 wrong cells were committed, and no node was named.

**Cause.** The catalog doubts a moved folder's work, and raises each running job's fence so that its next coordinator says so. But the old coordinator polls on for up to half a second.
It started the run on the moved node with the old doubts, and that run linked the faulty machine's bricks. The next coordinator counted its votes.

**Fix.** The leader tells each node its own doubt, together with its incarnation. A node trusts none of its stored work until it has heard that.

**Not enough.** To begin a run again once a newer setup doubts more would leave the old coordinator's half second, in which a stage can end.

**Test.** `nodes_that_exchange_their_disks_take_nothing_up`, in the simulator.

**Cost.** A few bytes in the reply to a heartbeat.
