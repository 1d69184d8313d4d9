# `recover` needed free space on an upgraded cluster

**Found by** a tester of the operator's tools.

**Cause.** The spare room for the identity was made only when that was saved, which an upgrade does not do.

**Fix.** A start on a folder of an earlier format makes it.

**Test.** `an_upgrade_keeps_room_for_the_identity`, in the catalog.

**Cost.** 4 KiB on each disk. Not timed.
