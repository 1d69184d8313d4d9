# Another level was joined, if one side had it along time

**Found by** the clients' tester. A scalar `depth = 5` and `depth(time) = [100]` made one series, with no `depth` at all.

**Cause.** Levels were compared only between two scalars.

**Fix.** A scalar is compared with its namesake along the dimension too, and the two are joined if they agree.

**Tests.** `test_odd_inputs.py`.

**Cost.** None.
