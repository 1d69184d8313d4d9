# A time that float64 had rounded was appended twice

**Found by** the tester of files. A pass came in days since the year 1, and again in milliseconds.

**Cause.** An array remembered how its times had been rounded only if they came as float32.

**Fix.** It also remembers that for float64 times that it writes in another way. They have a record of their own, since sharing the error of float32 would refuse sound steps.

**Tests.** `test_a_time_that_float64_rounded_is_known_in_other_units` in `test_told_apart.py`.

**Cost.** None is known.
