# Sound nodes followed three voters that had restarted from old disks

**Found by** reading the code, and then a test. It takes three faults, but the sound nodes then gave up the only record of later commits.

**Cause.** Nodes compared what they had seen with the voters' logs only while those restarted. One that was away then followed the higher term.

**Fix.** A log can lose commits only where voters restart without a leader, which leaps the term. Replies and messages to voters carry the latest such leap: the last entry before it, and the term after. A node that has seen a commit between the two refuses them, keeps its files, and says how to recover. At first only the latest leap was carried, which [was not enough](old-disks-hid-their-gap.md).

**Test.** `no_node_follows_old_disks_that_lack_a_commit_which_it_has_seen`, in the catalog.

**Cost.** One field in a node's memory, and in those messages once there has been a leap. Not timed.
