# Six lesser faults of disks, locks and waits (104 to 109)

**Found by** checks of 0.5.0 under stress and against the outside world.

| | Fault | Cause | Fix | Test |
|---|---|---|---|---|
| 104 | A waiting client said that no node answered, while the cluster was up | Its 30 s ran from a call's first failure, through the time for which sound nodes held the long poll | A node that answered a ping while it held a wait starts that time afresh. Other calls do not, or one that kills its nodes would be sent for ever | `a_wait_outlasts_crashes_that_are_further_apart_than_its_time_for_retries` |
| 105 | `up` could not restart on a full disk | It made new files for its settings, its list of nodes, its stamp, each pid and a lone node's permit | The two lists are written in place if there is no room. Pid files always are. The stamp and the permit may fail. That was not enough: it then waited two minutes for the cluster to take jobs. It now returns once a full cluster has its members, and says what to do | `a_local_cluster_starts_again_on_a_full_disk` |
| 106 | On a full btrfs, `status` and `rm --purge` failed | The log's reserve is written zeros, which keep no room where every write is a copy | The catalog's folder has the flag `NOCOW`, which its new files inherit. The log is written anew at each start, so an upgrade gains it | By hand, on a btrfs image, since a test cannot mount one without being the real root |
| 107 | Running out of inodes was not reported | Only blocks were counted | A disk with under a 64th of its inodes left, within 32 and 4,096, has no free bytes, and `status` names its node | `a_disk_with_no_inodes_left_counts_as_full_and_is_named` |
| 108 | On NFS, a folder's lock did not exclude another machine | Linux keeps a directory's lock local | A node also locks `format.json`, which is only written in place. A new lock file would have needed room, and littered a folder that is then refused | `a_folder_whose_marks_are_locked_is_refused` |
| 109 | With replica sets unavailable, `status` said only that it survived no further loss | The summary ignored that count | It says that cells may be unreadable, and what to do | The tests in `beyond.rs` |

**What is left.**

- ZFS has no way to write in place. Cutting the reserve off to make room would free nothing if it is compressed, and any other writer could take the room first. The manual says so.
- `NOCOW` also turns off btrfs's checksums for those files, which have their own. After a snapshot, the first write to each block is still a copy.
- The lock was not tried on a real NFS mount. Two nodes that first start on one empty folder within milliseconds can each make their own `format.json`.
