# Missing dates and durations were imported as -9.2e18

**Found by** the clients' tester. The mean of some durations with a `NaT` was -2.3e18 days.

**Cause.** xarray writes `NaT` as the least int64, with no fill. Only coordinates knew that.

**Fix.** An int64 variable with units of time is searched for that number, and is masked if it has one.

**Wrong guesses.** Masking all such variables would have turned sound counts of days into floats, and rounded nanoseconds. The first fix still rounded them if one was
missing, as the tester of that fix showed. Such a variable is now refused, with the way to keep its counts.

**Tests.** `test_odd_inputs.py`.

**Cost.** Such a variable is read once more, with its header.
