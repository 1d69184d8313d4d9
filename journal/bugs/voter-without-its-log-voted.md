# A voter whose log was deleted helped to elect a leader that lacked a commit

**Found by** the tester of the operator's tools.

**How it showed.** A commit was on three voters. One lost its `catalog/log` and kept its identity, and the other two were down. It and the two voters
that lacked the commit went on after ten seconds, and the commit was gone. With its whole folder emptied, the catalog would have waited.

**Cause.** A missing log was treated as a log that may have been rolled back, and its voter counted towards the majority that a restart needs.

**Fix.** A voter whose log has neither a vote nor an entry counts as silent, and takes its floor only from a leader. A snapshot that is left beside a deleted
log is no longer taken for a recovery's. `recover` does not count such voters as able to elect a leader.

**Tests.** `a_voter_whose_log_was_deleted_helps_elect_nobody` and `two_deleted_logs_are_fetched_again_and_three_need_a_recovery`, in the catalog's `tests/restarts.rs`.

**Cost.** A restart of the whole cluster takes ten seconds longer if a log is missing. With three missing it needs `recover`, as it does with three empty folders.
