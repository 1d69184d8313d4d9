# Full voters stopped the catalog for good

**Found** by the storage and history testers. With three voters' disks full, 5 MiB of coordinates, or thousands of URLs or refusals, stopped
all reads and `rm --purge`.

**Cause.** Only jobs and labels were held back, and only once heartbeats showed that the log's reserve of 2 MiB was already in use. An entry
that most voters cannot write holds up every later one.

**Fix.** Every change passes one door (`leader/door.rs`), and an exhaustive match says what it asks (`state/burden.rs`). Before the leader
logs a change that can wait, most voters lengthen their logs to hold it. Only removals that will succeed and the cluster's own upkeep use
the reserve, with 64 KiB for small acts such as renewing a ttl. A repeated request is answered from the state, and is not logged.

**Test.** `tests/door.rs` fills the disks a moment before the requests come.

**What went wrong on the way.** Free space from heartbeats would not do, since it is seconds old and jobs fill disks quickly.

**Cost.** One more round trip to the voters for each 256 KiB that is logged, and those bytes are written as zeros first.
