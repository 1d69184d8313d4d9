# Copies on different hosts

**Problem.** A node took one folder, so a server with eight disks ran eight nodes. Three of them could hold every copy of a brick, or three voters, and `status` said nothing.

| What is a host? | Verdict |
|---|---|
| **The host in the advertised address** | Chosen. Every node already knows it of every other, also in the records of earlier releases |
| `/etc/machine-id` | Not built. Cloned machines share it, and containers differ |
| The kernel's boot id | Not built. It would find containers on one machine, which the address misses, but it changes at each boot |

Making the host the default rack would have been one line. But two racks allow two copies in one, and those could then share a host. So hosts are a second level in `Racks`.
The racks' limit is found first, and then the tightest for hosts that still leaves room. A property test checks that any set within both limits can be filled up.

Nine processes on three loopback addresses spread their copies and voters unasked. With the three on the leader's address killed, a job on the earlier output committed.

As with racks, copies are kept apart only while no node gets more than twice its share. So hosts of eight, eight and one node still share, and `status` says so.

**Next.** A node now takes [several disks](disks.md). Left is the boot id as a second sign of one machine.
