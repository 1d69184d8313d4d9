# A folder's failed sync could be reported as a success when it was tried again

**Found by** reading the code. It was never seen on a real disk.

**Cause.** A retry synced the same folder again, and a file system may by then have dropped what it could not write.

**Fix.** The store remembers the names that no sync has covered. If a sync fails it removes those, so a retry must make them afresh.

**Wrong at first.** A worker remembered the removed bricks as made, so each retry only sealed again, and the job hung. The last history tester showed it with
failing syncs on two nodes. A worker now makes a brick again if the store no longer has it.
The store also removed a name that repair had just given to a new file, and so left the node with less than its damaged copy. Such a file now
stays, and only stops counting until it is written again.

**Tests.** `a_name_whose_sync_has_failed_must_be_made_again` and `a_failed_sync_leaves_a_file_that_has_replaced_another`, in `store`, and `bricks_that_a_failed_sync_of_their_folder_took_away_are_made_again`, in the simulator.

**Cost.** A failed sync wastes the bricks that it should have covered. A process that dies between the failure and the removal leaves the
names.
