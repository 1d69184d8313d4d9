# Interpolating to many points still stalled the nodes

**Found by** the tester of stress and limits, and left open by [the first fix](track-of-points-froze-the-nodes.md). As an `interp` to 25,000 points started, nodes answered nothing for up to 3 s, and another user's job waited up to 5 s.

**Cause.** A profile showed four kinds of work on the threads that pass messages: sizing each table's cache, listing the tiles to read ahead, closing a finished pass's bricks,
and parsing the job's description, points and all, for every look at the job or its result.

Moving three of those did not end the waits, and nodes with no part in the job waited too. Eight gathers each open hundreds of a table's bricks, which filled all twelve threads for I/O on a node with `--threads 1`.
Those threads yield to no others, and they also write the catalog's log.

**Fix.** The first three run on computing threads. A description of over 64 KiB is parsed on a blocking thread when a job or an array is shown. A run with long lists opens only as many bricks at once as the node has threads and disks.

**Tests.** `test_message_threads.py` measures the share of a node's time that its thread for messages takes. For the points that fell from about 0.3 to 0.13, and for the description from 1 to 0.1.
The test of a table in `pass` checks that its bricks are closed. The turns at opening have no test of their own, since only waits show them.

**Cost.** The job took about as long. From a cold disk such a job may start more slowly, which was not timed.
These are seconds for the finder's script in debug builds, run alternately on a busy machine. The script checks that the job commits, and not its cells.

| | Before | After |
|---|---|---|
| The job | 14.6, 14.8, 11.7, 17.5 | 15.1, 15.3, 12.9, 16.7 |
| The longest wait for `/v1/health` | 0.6, 0.8, 1.0, 1.5 | 0.2, 0.1, 0.1, 0.2 |
| The longest wait of the other user's job | 1.7, 2.4, 2.0, 3.4 | 0.4, 0.5, 0.1, 0.4 |
