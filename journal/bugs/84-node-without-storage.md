# One node without the storage stopped every long import

**Found by** the connectors' tester. With one live node cut off from the bucket, each import failed. `SlowDown` was tried for 9 s.

**Cause.** A storage error was final for a header, and the library's count of tries ended before its time did.

**Fix.** Such a chore goes to up to two more nodes. Only time ends the tries. A node that has failed for all of it then tries only briefly, for a minute or
until a request succeeds.

**Wrong guesses.** With only the first two changes the import took minutes, since each queued header held one of the node's threads for 30 s.

**Tests.** `test_outages.py` and `test_stores.py`.

**Cost.** A real outage takes about 90 s to be reported.
