# An append committed, said that it had not, and advised running it again

**Found by** the new tester of clients. A second script showed that an import to another cluster erased the note of a crashed one.

**Cause.** The command asks after an earlier request by sending it again, which starts a job if the first never arrived. Notes did not name their cluster.

**Fix.** A job that is newer than any which existed before the question is this run's own. A note's name covers the cluster's fingerprint.

**Tests.** `test_an_append_whose_first_request_never_arrived_reports_its_commit` in `test_true_reports.py`.

**Cost.** A note that 0.4.0 left is not found.
