# A silent bucket, an abandoned listing or one bare mount point stopped other imports and exports

**Found by** the testers of files and of guards.

**Cause.** All locations shared one pool of threads, and queued work could not be cancelled. A chore went to another node only after an outage, and an absent file is not one.

**Fix.** Each location has its own threads. Queued work is dropped with its future, and a search of many files stops at the next one. Whatever a node's storage answers is believed only from three nodes.

**Tests.** `test_a_silent_bucket_holds_up_no_folder`, `abandoned_work_is_not_begun`, `places_that_are_no_longer_wanted_refuse_every_call`, and `test_a_file_that_one_node_does_not_find_is_read_by_another`.

**Cost.** A node that reads several locations at once has more threads, each of which may hold a chunk. A misspelt path takes a second longer to refuse.
