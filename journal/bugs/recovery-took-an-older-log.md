# A recovery passed over the newest log if that was slow to open

**Found by** the tester of the operator's tools, with a voter that took four seconds to read its catalog.

**How it showed.** `recover` described the newest catalog, and then rebuilt from an older one, so commits were lost. If every voter was slow, a restore always failed.

**Cause.** A fence makes a voter open its log again. After three seconds it answered as a node with no log does.

**Fix.** A node says that its log is opening, and the census waits a minute for it and then fails by name. The log that is used must also reach as far as the one that was described.

**Test.** `a_recovery_waits_for_the_newest_log_to_open`, in the catalog's `tests/recovery/histories/survivors.rs`.

**Cost.** A node whose log is undamaged and never opens must be stopped before a recovery.

## Smaller finds of the same tester

Their tests are in that file and in `histories.rs`.

| How it showed | Cause | Fix |
|---|---|---|
| A node whose disk had gone counted as a copy, and then failed the recovery | The census ignored fitness | It is no survivor |
| One full disk failed every recovery | Each node had to save its fence | A node with no log need not |
| `recover --restored`, sent to the live cluster by a slip, revoked its tokens | It allowed for disks that were rolled back unnoticed | A cluster with a leader refuses. Such disks need the file `restored`, as the guide says |
| A recovery from a copied folder became a restore, and returning voters ran a second catalog | Any hold meant a restore | It asks for `restored` or `moved` |
| Two restores of one backup, each followed by a recovery, used the same numbers | The recovery rounded away the restore's date | Such numbers are not rounded |
| A recovery from a former voter's log named none of the later voters | It trusted that log's voters | It adds those known to the node that has seen most |

## Still open

A survivor sets its log aside when it hears of the new leader, a moment before it has that leader's snapshot. If the source's disk is lost in that moment,
another recovery finds no catalog, although the files are still there as `*.before-recovery`. They cannot simply be used, since they may be from an earlier recovery.
`a_recovery_whose_source_is_lost_at_once_can_be_run_again` is expected to fail.
