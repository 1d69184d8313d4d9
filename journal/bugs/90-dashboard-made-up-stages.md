# The dashboard made up stages, and listed the wrong arrays

**Found.** By the dashboard's tester.

**Cause.** With no answer from a coordinator, the first or the last stage was given. The percentage counted copies while the map counted bricks. A
user's link searched for a substring, and the list was read once.

**Fix.** The reply says whether the stage is known. The percentage is counted from the map, and says that it is of one stage. A user's link lists what
they own, and the list refreshes.

**Test.** `test_dashboard.py`, in Chromium.

**Cost.** An open list of arrays is read again every few seconds.
