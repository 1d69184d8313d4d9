# A dataset's write paused for rivals that it did not have

**Found by** the tester of the core. With nodes restarted in turn, a lone writer idled for longer after each try.

**Cause.** A publication that has lost a copy is refused as a `conflict`, and the client took every conflict for another writer.

**Fix.** After a lost try the client looks at the dataset's versions, and pauses only if they have changed since the last.

**Test.** `test_a_writer_without_rivals_starts_again_at_once`.

**Cost.** One request after each lost try. Not timed.
