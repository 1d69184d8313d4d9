# Empty folders founded a second cluster

**Found by** the tester of the operator's tools.

**How it showed.** A rebuilt rack, a replaced founder with new machines, or nodes that started before their disks were mounted founded an empty cluster.
Once the disks were mounted under them, they deleted the real shards.

**Cause.** Founding assumed that at most two nodes are ever empty. Files were reached by path, whichever folder was there by then.

**Fix.** Founding takes [a permit](../histories.md), which is used up. Every call to the disk first checks that the path still names the locked folder.

**Test.** `python/tests/test_identity.py`, and the permit's own test in `node/permit.rs`.

**Cost.** One more command for an installation that copies only `secrets.json`, or starts over an hour after `init`. One `stat` for each call that names a file.
