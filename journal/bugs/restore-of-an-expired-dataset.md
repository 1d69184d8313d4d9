# `restore` of an expired dataset reported success and brought back no variable

**Found by** the testers of the core and of operations.

**How it showed.** After a dataset's ttl, `restore sea` exited 0. No variable was back, and all were deleted when their retention ended. After `rm` and `restore`, a later overwrite could not be undone.

**Cause.** A record with no current version was taken to have been removed by `rm`, which takes only the record. Its restore noted no variables for the new number either.

**Fix.** Such a restore also brings back the newest version of each variable that has no current one, and every restore of a record notes its variables.

**Tests.** `a_restore_after_an_expiry_brings_back_the_variables`.

**Cost.** A variable that was removed on purpose comes back with its removed record.
