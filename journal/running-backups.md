# Backing up a running cluster

**Problem.** A whole backup meant stopping every node and archiving three copies, and it could be restored only on as many nodes.
An export keeps one version of one name. [docs/backups.md](../docs/backups.md) describes what was built.

## The design

The rivals were rejected by reasoning. None was built or timed.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| One state | A pin in the catalog, which lapses two minutes after its last renewal | A snapshot of the catalog | That holds tokens, nodes and replica sets, which no other cluster can use, and it keeps no cells from a purge |
| The unit | A pack: tiles of one slab of one brick | A brick's file | An append changes the last brick of every column, so each night would copy all of those again |
| A pack's name | The hash of its tiles' cell hashes | The hash of its bytes | A node can leave it out from the brick's index alone, and replicas may encode the same cells differently |
| What is there | Ask the storage about each pack | Trust the last backup's list | A file that has gone missing is written again. The cost is one request for each pack |
| Who copies | Any node, through `Source` | A holder | Failover and rebuilding from parity came with no new code. The cost is that most tiles cross the network once more |
| Restoring | One ordinary job for each version | Putting files in place | Votes, receipts, placement and takeover apply as they are, on any number of nodes |
| Damage | Check everything, and then write | Check while writing | A refused backup leaves nothing behind. The cost is one more reading |

## Measured

One run each, of a release build without LTO, through the command line. Five nodes backed up an `ocean` field and seven restored it, all on one machine, with the nodes' folders,
the backup and MinIO in memory. **Other work kept the load between 77 and 130 on 24 cores,** so the seconds are rough. Every restored cell was compared.

| | 100 x 32 x 32, folder | MinIO | 1000 x 720 x 1440 (4.1 GB), folder | MinIO |
|---|---|---|---|---|
| First backup | 0.07 s, 285 kB | 0.22 s | 2.1 s, 2,326 MB in 4,529 packs | 15.1 s |
| Again, with no change | 0.06 s, 0 bytes | 0.11 s | 0.16 s, 0 bytes | 1.8 s |
| After a one-day append | 0.07 s, 3 kB | 0.17 s | 0.32 s, 19.4 MB | 3.8 s |
| `--check` | 0.02 s | 0.09 s | 1.4 s | 12.3 s |
| Restoring both versions | 0.12 s | 0.39 s | 6.6 s | 41.3 s |

The large array's day is 4.1 MB of cells. Its backup copies 0.8% of the first, and more than the day itself, because the tiles that the day ends also hold earlier days.
Both clusters then used 7,151 MB of disk, so restored versions share their tiles as the old ones did.

Jobs go on. A mean over the large array took 5.9, 8.3 and 8.9 s alone, and 9.4, 10.9 and 9.6 s beside a first backup, which then took 7.1 to 7.8 s.

## What was wrong at first

- **A restore charged each version in full.** The files were shared, but the catalog looked for the overlap in the name's current version, and the earlier versions of a restore are never current.
  A test's arrays were charged 1.85 MB in place of 1.17 MB, so a year of appends would have put its owner far over any quota.
- **`resubmit` took a restore's job for the job that first made the version,** since it has that description, and would have computed it from whatever the source's name then held. It is refused.

## Open

- A restore reads each pack four times: once to check it, and once on each replica. One reading that the replicas share should make it about twice as fast from a bucket.
- A version keeps its number of shards, and comes back with copies even if it had parity.
- Nothing prunes a place.
