# An earlier release replayed a later one's log

**Found by** the tester of the operator's tools.

**How it showed.** After going back from 0.2.0 to 0.1.0, a refused upload replaced the archive, later commits vanished, and the nodes
deleted their bricks. With a rolling `std` in the log, 0.1.0 started and never opened the catalog.

**Cause.** 0.2.0 added fields and variants that change what an entry does, and kept catalog format 1. Nothing ever rewrote `format.json` either,
so raising the number alone would have refused every existing folder.

**Fix.** The catalog's format is 2, and format 1 is still read. A node rewrites an older mark before it opens anything else, so 0.1.0 and 0.2.0
refuse the folder by name from then on.

**Test.** `python/tests/test_stored.py` opens a cluster of each release, and checks that every mark has risen.

**Cost.** There is no way back from 0.3.0. Nothing can now stop 0.1.0 from opening a folder that only 0.2.0 has used.
