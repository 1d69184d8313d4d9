# `delete("sst", 1)` purged every version

**Found by** the new tester of the operator's tools.

**Cause.** Other calls take a version in that place, and a flag may be 0 or 1.

**Fix.** `purge` takes only a bool.

**Tests.** `test_a_version_is_not_taken_for_purge` in `test_true_reports.py`.

**Cost.** None is known.
