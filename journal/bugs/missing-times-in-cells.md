# Missing dates and durations were imported as -9.2e18

**Found by** the clients' tester. The mean of some durations with a `NaT` was -2.3e18 days.

**Cause.** xarray writes `NaT` as the least int64, with no fill. Only coordinates knew that.

**Fix.** An int64 variable with units of time is searched for that number, and is masked if it has one.

**Wrong guesses.** Masking all such variables would have turned sound counts of days into floats, and rounded nanoseconds.

**Tests.** `test_odd_inputs.py`.

**Cost.** Such a variable is read once more, with its header.
