# The tests could hang for ever

**Found** by CI, which ran for 90 minutes on work that had passed `.ci/run` in 22, and kept no output. That work is lost, so the cause was never found.

**Cause.** Nothing limited how long a test could take. Python's output is held back until the end, so a hang would not even show where it was.

**Fix.** A Python test fails after 15 minutes, with its stack, and a command that it runs after 10. In CI each group of tests is ended after 35 minutes.
A reviewer found two of the simulator's tests waiting with no deadline, and they now have one. No test's own limits were eased.

**Wrong guess.** A process left behind might hold CI's output open. A run through a pipe left none.

**Test.** None.
