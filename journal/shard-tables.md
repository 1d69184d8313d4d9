# A version's shards are one record

**Problem.** A shard was an entry in its version's map and in its replica set's, and took 79 bytes of a snapshot. At 5,000 jobs a day on 1,000 nodes, a year has about 475 million, or 36 GB.
A commit during a snapshot also copied each set's whole map, under the lock that heartbeats need.

| Option | Verdict |
|---|---|
| **Rows of fixed width in one string of bytes** | Chosen. The form in memory is the stored one, a lookup is a binary search, and a move changes four bytes |
| An immutable blob, named by its hash | Not built. A shard changes its replica set, so that column could not be in it |
| Manifests' hashes on the replicas, with one root in the catalog | Not built. It would save 16 bytes more, but repair would depend on data that it is repairing |

A row is 20 bytes, and as many as the table's largest index and size need: 27 for shards of 30 GB. A replica set keeps only its shards' ids, at about four bytes each, in runs of 128 that a snapshot shares.
Those lists are not stored, and are rebuilt when a snapshot is opened. An earlier release's snapshot is packed then too, and a test compares every shard of each release's with what that release wrote.

By arithmetic, that year is now about 12 GB of snapshot and 14 GB of memory. It was not built at that size, and opening it was not timed. The tables count towards the catalog's limit of a quarter of the leader's memory,
so such a year needs voters of 64 GB.

**Next.** A snapshot is still encoded whole in memory. Writing the tables straight to its file would take most of that away.
