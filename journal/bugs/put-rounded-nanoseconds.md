# `put` rounded nanoseconds

**Found by** the clients' tester, with times whose encoding had coarse units. The tests with the oldest xarray then showed that whole seconds with an encoding in
milliseconds became `NaT`.

**Cause.** xarray wrote the times as floats in those units, which hold or are read to about a microsecond. For units that are too fine, only its later releases raise.

**Fix.** Such times are sent as whole nanoseconds, unless the nanoseconds are only the noise of decoding a file's floats. Appends, regions and arithmetic take a time
and its rounded form for the same. A join falls back on nanoseconds since 1970 if the array's origin is too far away. Units that are too fine are not used.

**Wrong at first.** An earlier fix only sent the exact times. An archive that had been rounded then took its last time again, so that fix was undone.

**Tests.** `test_repeats.py`, with such an archive too, and `test_guards.py` with the oldest xarray.

**Cost.** After times in floats or microseconds that are all whole microseconds, a time less than a microsecond later counts as a repeat.
