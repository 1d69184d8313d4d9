# A backup did not mend a pack that an older backup had lost

**Found by** a tester of the operator's tools, in a place that 0.4.0 began. A pack was deleted, the next backup succeeded, and both earlier backups still failed `restore-backup --check`.

**Cause.** A missing pack is written under its name of format 2. The earlier records cite its name of format 1.

**Fix.** A reader that misses a pack of format 1 tries its name of format 2, which follows from the same entry. Writing both names was rejected, since nothing tells a lost pack from a new one.

**Test.** `test_a_later_backup_mends_the_packs_that_a_backup_of_format_1_has_lost`.

**Cost.** One more request for each missing pack. Release 0.4.0 does not find the mended one. Not timed.
