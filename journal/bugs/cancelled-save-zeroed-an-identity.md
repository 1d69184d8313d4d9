# A disk that stalled during a seal zeroed its node's identity

**Found by** a tester of the operator's tools. The node never started again. It is in no release.

**Cause.** A save of the identity was cancelled while its write waited for the disk. That gave up the lock, so a second write began. Each writes `identity.new`, renames it, and then fills a new one with zeros to keep room. One renamed the other's zeros.

**Fix.** The lock goes with the write, which also records what it saved. The memory and the snapshot had the same mistake. The log has one writer, which is never cancelled, and the folder's mark is locked within its write.

**Test.** `no_save_overtakes_one_that_was_cancelled`, in the catalog. Simulated writes never overlap, so it checks their order.

**Cost.** None is known. Not timed.
