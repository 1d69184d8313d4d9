# `polyval` was refused on `latest` if the dates were digits

**Found by** the fourth tester of clients.

**Cause.** To have the cluster compare the labels' digits with the fit's, `polyval` read a plan's outline. A plan on `latest` has none.

**Fix.** It asks the cluster to check that plan, and reads nothing of the answer.

**Tests.** `test_latest_is_detrended_along_digits` in `test_meanings.py`.

**Cost.** None.
