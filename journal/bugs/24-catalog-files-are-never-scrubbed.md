# The catalog's files were never scrubbed, and a voter without its snapshot never voted again

**Found by** the storage and history testers.

**Cause.** Nothing read them between starts. A missing snapshot, or a bad sector, was not taken for damage.

**Fix.** Twice in each scrub interval a node writes its log, snapshot, identity, memory and format file afresh from memory. That needs no
checker, and never stops a live voter. A missing snapshot or an unreadable file counts as damage, and the message no longer advises emptying
the folder.

**Tests.** Both tests in `half_dead::catalog_files`.

**Cost.** Two more snapshots in each interval. A disk with no room for a second copy keeps the old files.
