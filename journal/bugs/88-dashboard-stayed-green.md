# The dashboard stayed green

**Found.** By the dashboard's tester, with its node paused or dead, and with three voters dead.

**Cause.** A request had no time limit, a failed refresh left the old tiles, and the health tile ignored `healthy`.

**Fix.** A status is withdrawn when its refresh fails or takes five seconds, and while the tab is hidden. The tile follows `healthy`.

**Test.** `test_dashboard.py`, in Chromium.

**Cost.** A very slow cluster shows "Unknown" between answers.
