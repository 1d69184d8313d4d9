# An import put its missing times down to a valid range

**Found by** the clients' tester. The note advised `--no-valid-range`, which would have stored them as -9.2e18.

**Cause.** `NaT` is masked by the same code as a range, and was counted with it.

**Fix.** Like a declared fill, it becomes NaN uncounted.

**Test.** `test_told.py`.

**Cost.** None.
