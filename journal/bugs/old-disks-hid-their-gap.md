# A second restart, or an image from before one, hid what old disks lacked

**Found by** the known issues. The second case came from reading the code, and the tester of the core found it too.

**How it showed.** Three voters went back to old disks while the other nodes were away. Those returned, followed them, and denied that the later arrays existed. It took one of two things: the three restarted once more first, or their images were from before the cluster's last start, as images of a stopped cluster are.

**Cause.** [The first fix](sound-nodes-followed-old-disks.md) compared what a node had seen with the other side's latest leap of the term. A second leap hid the first. And old disks that leapt from the same term as the cluster once had went through the same terms again, so the sound nodes' commits lay in no gap.

**Fix.** A node remembers every leap of its generation. A request says what its sender has seen, and the reply has the leaps after that, so usually none. Messages between voters carry them all. A leap now has a random length, so two histories never share a term after they part. The side with the higher term then has a gap that holds the other's last commit, and each message is checked both ways. So both sides refuse each other and log it, and the message no longer says which of them this node is on.

**What is left.** A node that saw none of the lost commits, or lost power within two seconds of the first, follows the old disks.

**Tests.** `further_restarts_of_old_disks_do_not_hide_what_they_lack` and `no_node_follows_disks_from_before_the_last_power_cut`, in the catalog.

**Cost.** One position in each request. Each restart of the whole catalog adds about 60 bytes to a node's memory file and to messages between voters, until a recovery. Not timed.
