# Going on after a restart in mid-job

**Problem.** A restarted node began its shards again. With `--no-reuse` it computed every brick twice. Otherwise it found them by their keys, which took each one's carries and halos, and read each in full before linking it to itself.
Where voters share their reading, a brick costs a third of a reading and one writing, so that saved little. A rolling restart made a job three to four times as long.

## Options

| Option | Judgement |
|---|---|
| Let a run reuse its own job's bricks by key, unread | The key and the term of the balance need the carries, so every finished brick asks the tree, or its neighbours for their boundaries. It serves only formulas |
| Take the term of the balance from the totals' hashes in the bricks' indexes | Unsafe. If all three voters had used one wrong total and then restarted, the balance would hold |
| Store the term in the brick's index | A new format, and a linked brick would have an earlier job's term |
| **List the finished bricks in the job's file of totals** | It is what a run already remembers for a second try at a shard, so it serves every kind of stage, and rows of parity. That file is already checked by hashes, and deleted with the job's work |

## Why a listed brick may count

| Danger | What meets it |
|---|---|
| Torn bytes after a power cut | A brick is named only once it is synced, and listed only once it is named. Its index is read and checked when it is taken up |
| A name that was never synced | The shard's seal syncs it, and withdraws it if that fails |
| A torn or lost page | It fails its hash, and its bricks are made again |
| A copy that passes for a vote | Copies are not listed |
| Other inputs | A page's key has the run, the epoch, the grid and the release |
| A folder from another machine, or a node that miscalculated | The catalog doubts that node's work, and it then reads no page. A page's key has the node's address too |
| Damage during the crash or the outage | Its tiles are read before its shard is sealed. At first they were not, on the ground that a running node does not read its new bricks either. A tester then had a version begin with a damaged copy, which the manual rules out |

That doubt used to reach a node only through the job's coordinator, [which could be too late](bugs/disk-moved-in-mid-job.md).

A page is synced, but the bricks' folders are not, since that could double the syncs. On ext4 and XFS a file's sync should make earlier names durable too. Elsewhere a power cut may cost the unsealed shards, as it did before.

## Carries

A column's bricks hand their totals on, so one that began partway asked the tree for every further carry. Its first brick now fetches the few totals that its carry joins, and the column goes on locally.
Other nodes have those totals on their disks. A job without reuse used to ignore them, and now reads its own.

## Figures

In the simulator, two of seven nodes restart after 99 of their 144 bricks, in a job whose disks need 14.4 s.

| | Bricks made twice | Seconds |
|---|---|---|
| A cumsum whose finished bricks are not found | 83 | 23.3 |
| A cumsum | 2 | 15.2 |
| A smoothing | 1 | 15.1 |

Those runs, and the next, were made before taken-up bricks were read. These are single runs of a cumsum with parity on 12 nodes with disks and links of 20 MB/s, which takes 8.1 to 10.1 s with no fault.
The machine's load was about 55. Keepers took nothing up yet, and a holder has only eleven bricks, most of which are under way at once.

| Every 3 s | Before: seconds, GB read, GB written | With the logbook |
|---|---|---|
| One node is killed, and is back after 1 s | 14.0, 1.31, 1.13 | 12.4, 1.18, 1.14 |
| The same in a smoothing | 15.7, 1.57, 1.32 | 16.8, 1.64, 1.31, with a fourth kill |
| Another node is killed, and started at once | 43.7, 4.55, 3.16 | 20.3, 1.92, 1.64 |

**Reading the bricks back costs one reading of the node's output so far.** By calculation that is a few percent of a job on flash, and up to a third on slow disks. So a restart loses a second of computing, and not of time.

## A substitute for a node that died late

It still computes the whole shard. To copy the bricks that three nodes had agreed on would need votes by brick, since a dead node's vote on a shard never comes. That was not built.
At full size a shard has about 530 MB of source and 250 MB of output, and one of the two must cross the substitute's link. So it could save at most 1.6 s, and nothing where the output is as large as the source.
