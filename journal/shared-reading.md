# Shared reading

**Problem.** A cold scan took 3.2 times its disks' limit at any speed of link, because each of three voters read its own copy.

**Decision.** Whichever voter comes first to a stretch of tiles reads it, and the others take it from that node's memory, unless their own disks are idle.
At a quarter of the rig's size and rates, a cumsum on `even` then took 2.14 limits and read 1.40 copies. It is off until slow links and fast disks have been measured.
