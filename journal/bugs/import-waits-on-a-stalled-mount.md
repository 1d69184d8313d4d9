# One stalled mount held up an import for hours

**Found by** the tester of votes. Reads of the source never returned on one node of five, and no brick was done after two minutes. In the simulator, 34 of 256
were done after ten.

**Cause.** Such a node answers pings, so each request for its tiles waited five minutes, and each request for its vote 30 seconds. Nothing remembered that.

**Fix.** `outside/laggards.rs` puts a node last once it has kept the import waiting. The same import now takes 330 simulated seconds.

**Still open.** The first wait remains: five minutes for cells, and up to ten for headers, before there is a job. Shorter waits have been tried, and
[overloaded slow storage](slow-headers-were-read-again-and-again.md). A node that gave up on a long read would refuse files that have to come from tape.

**Tests.** `imports.rs` and `imports/open.rs`, among the simulator's scripts. The wait for headers has none.

**Cost.** On storage so slow that sound readers are late, a few more files are read twice.
