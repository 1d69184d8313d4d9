# A dataset could not take a variable from an earlier version of another

**Found by** a tester of the last fixes, with `sea.assign(baseline=client["sea.temp@1"].mean("time"))` stored in place. Release 0.4.0 took it.

**Cause.** The [check that saves an append](exchanged-variables-lost-an-append.md) took every old version of a dataset's variable for a stale read. A request gives a number in both cases.

**Fix.** Python knows which versions were asked for by number, and `store` names those arrays in each job's `chosen`. The check passes over them. An array that the plan also reads as it happened to be opened is still checked, and so is a job's own name, as in 0.4.0.

**Wrong at first.** The plan was to excuse a read if another job of the write reads the current version. That would let exchanged variables lose an append again, beside a third that is made from `latest`.

**Tests.** `test_a_variable_may_come_from_a_numbered_version_of_another`.

**Cost.** A job's request and its record have a further field. The variables of `client.dataset("sea@1")` count as numbered, so a plan on them can be saved.
