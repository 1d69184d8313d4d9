# Stripes that do not fit

**Problem.** A stripe is planned for the nodes and racks of its day. Drains, losses, full disks and new racks can leave a place with no node that is free, has room, is staying and crowds no rack.

| Option | Verdict |
|---|---|
| Refuse the change | Losses and full disks cannot be refused, and nor can a node's `--rack` |
| Write the output again with narrower stripes | A version never changes, and this would move all of it |
| **Give that place three copies, and take them back when it fits** | Built. It moves only that place, by ordinary repair |

The leader decides, since only it knows the disks (`state/plan/stripes.rs`). A lost place gets copies at once. One that is only crowded or draining first waits for any move or silent node that may make room.
Where copies themselves would not survive a rack, as with only one, a stripe need not either.

**The count of losses is exact for such stripes.** It is the fewest nodes that have all copies of a place and of two others. The earlier bound took a place with one copy of its three for a lost one, so a drain would have seemed to cost a margin.

**A place becomes single** on one of its three members, once nothing else is happening to its stripe. If none of them is free, one copy first moves to a node that is.
The member that stays is not read again, so it is as well checked as any other place of the stripe.

**Not counted.** `disk_bytes` and quotas leave the further copies out, as they do a move's fourth copy. They are the cluster's own passing choice, and a fault should not put a user over a quota.
