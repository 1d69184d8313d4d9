# `recover` could never finish on a full disk

**Found by** the tester of the catalog.

**How it showed.** Every run failed with "a disk is full; free space with `halocline rm --purge`", which needs the catalog.

**Cause.** The source had to write a whole snapshot. With no byte free, even the fence failed, since it replaces the node's identity.

**Fix.** A recovery is two entries of the log, and if the snapshot does not fit, they go into the log's reserve. The identity keeps a spare draft, whose room its next draft takes.

**Not chosen.** Sending the state to a node that has room fails if all survivors are full, as repair tends to leave them.

**Test.** `a_recovery_needs_no_free_space`, in the catalog.

**Cost.** The log has a new kind of entry, and each node keeps 4 KiB more. A folder gets its spare when its identity is next written. Not timed.
