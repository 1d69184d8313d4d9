# One stalled mount hung a backup or a restore

**Found by** the tester of backups.

**How it showed.** If the node that ran the command had the stalled mount, it waited without end. On any other node, each version took ten minutes.

**Cause.** Calls to the storage had no deadline, and the nodes that had failed were forgotten at each version.

**Fix.** A call fails as `unavailable` once its place has answered none of this node's calls for a minute, or for five while large files are on their way. One fixed limit would have failed storage that is only slow.
For the next five minutes, calls there wait five seconds. One backup or restore remembers the nodes that have failed it.

**Test.** `two_hung_mounts_cost_only_time`, in the simulator.

**Cost.** Storage that needs over a minute to wake fails the first try. A thread that is stuck in the mount stays so until the mount returns.
