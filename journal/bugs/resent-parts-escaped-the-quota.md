# Parts that were sent again escaped the quota

**Found** by a tester, as an open upload that took four times its room.

**How it showed.** One part of 40 kB was sent 16 times with other cells, under a quota of 100 kB. Every try was stored.

**Cause.** A brick's file is named by its hash, so each try made another. Nothing counted those, and garbage is found only by whole shards.

**Fix.** A replica counts what each user's replaced parts take, and refuses more with `full` once that is all that is left of the quota
(`engine/src/ingest/resent.rs`). After the commit it removes those that the committed manifest does not name.

Replacing the earlier file at once was considered. A try that arrives late would then remove the one that the client cites.

**Test.** `test_resent_parts.py`.

**Still open.** Each node counts replaced parts by itself, and forgets them when it
restarts. They then stay until their version goes.

**Cost.** None, unless a part is sent again with other cells.
