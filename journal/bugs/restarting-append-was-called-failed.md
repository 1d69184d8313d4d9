# An append committed after `state` had said failed

**Found by** the new tester of clients.

**Cause.** Nothing showed other threads that `result` was starting the job again.

**Fix.** A lock is held meanwhile, for which `state` and `cancel` wait.

**Tests.** `test_an_append_that_is_starting_again_is_not_called_failed` in `test_true_reports.py`.

**Cost.** Those two can wait while the nodes read headers.
