# The tests could hang for ever

**Found** by CI, which ran for 90 minutes on work that had passed `.ci/run` in 22, and kept no output. That work is lost, so the cause was never found.

**Cause.** Nothing limited how long a test could take. Python's output is held back until the end, so a hang would not even show where it was.

**First fix.** A Python test fails after 15 minutes, with its stack, and a command that it runs after 10. In CI each group of tests is ended after 35 minutes.
A reviewer found two of the simulator's tests waiting with no deadline, and they now have one. No test's own limits were eased.

**Wrong guess.** A process left behind might hold CI's output open. A run through a pipe left none.

**That fix had holes.** Its limit was one alarm that raised an exception, and `with ThreadPoolExecutor()` or `with Popen()` then went on waiting. Installs, lints and builds had
no limit, and nor had any single Rust test. Worse, with `CI=true` pytest diffs a failed comparison in full: 175 s for 64 KiB, against 2 s without. Two tests compared megabytes so,
which would turn a failure into a hang.

**Second fix.** All of `.ci/run` has 40 minutes, and its output is streamed. nextest ends a Rust test's process, and the interpreter's watchdog ends a Python test's.
pytest does not see `CI` while a test runs. The fault runs come last, several at once, with nothing else on the machine.

| Tried or considered | Outcome |
|---|---|
| pytest-timeout's `thread` method | Its timer is a Python thread, so it cannot run while native code holds the interpreter. |
| pytest's own `faulthandler_timeout` | It is cancelled when a test fails, so a teardown could still hang. |
| Going on with a new worker after a hang | With `--dist loadfile`, xdist gave the same test to each new worker: it hung nine times. The run now stops. |
| Ending leftovers by process group | Nodes start their own sessions. `scripts/within` finds them by a variable that they inherit. |
| Dropping the semaphore of the Rust cluster tests for nextest's group | A plain `cargo test` would start a cluster on every core, so both stay. |

**Did the hang hide a mismatch?** None was found. The tests with large comparisons ran 33 times on the code of 0.3.0, on an overloaded machine,
and the calculations and transfers had new cells each time. All passed. New seeds for the property tests did find two faults, neither of which can hang:

- In cftime's calendars, where times were under two microseconds apart, a label could select the cell before its own. That is fixed.
- If an axis runs past 2262 and a selection keeps only earlier times, a date such as `"2261-02-01"` then drops the dimension. xarray keeps it, with one cell. That remains.

**Test.** `python/tests/test_hangs.py`.
