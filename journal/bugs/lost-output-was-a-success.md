# A command exited with 0 although its output was lost

**Found by** the new tester of clients.

**Cause.** Every error of writing was ignored, for the sake of `head`.

**Fix.** Only a broken pipe is. An import says so too, but keeps its exit code, lest it be made twice.

**Tests.** `test_a_command_fails_if_its_output_is_lost` in `test_true_reports.py`.

**Cost.** None is known.
