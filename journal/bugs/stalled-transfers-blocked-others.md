# Two users' stalled transfers blocked everybody's

**Found** by a reviewer of the fix for one user's stalled uploads.

**How it showed.** Two users stalled uploads on one node, or left their answers unread. A third user's upload or read then waited for a minute, or for
as long as the others moved a byte now and then.

**Cause.** A transfer held its memory until its client was done, and two users' shares are more than the node has for all clients.

**Fix.** That memory is now a loan (`api/src/loan.rs`). After two seconds, and only while none is left for others, the bytes move to a file with no name,
and the transfer goes on from there. Each piece is checked when it is read back. The user's share stays taken, which bounds the files.

Cutting off slow clients was considered. Any rate that frees memory soon enough would also fail honest clients on slow links.

**Tests.** `test_slow_clients.py`, in which every stalled transfer goes on afterwards and must be whole.

**Cost.** Each answer is copied once more. A user can have a quarter of `--memory` on a node's disk, and a stalled connection's buffer of about 1 MiB counts
only against its user's share. If the disk is nearly full or has failed, a slow transfer keeps its memory, as before.
