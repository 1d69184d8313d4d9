# Smaller untruths on the dashboard

**Found.** By the dashboard's tester.

**Cause.** Each was its own slip: a session ended with no reason, a history stayed at an old depth, one source stood for two, the browser's clock
timed jobs, and numbers were rounded.

**Fix.** Each is mended where it arose. A history that is due stays due when a later map replaces the one that was loading.

**Test.** `test_dashboard.py`, in Chromium. The browser's clock and the late history have no test.

**Cost.** None.
