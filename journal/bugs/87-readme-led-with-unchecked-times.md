# The README led with times whose answers were not checked

**Found.** By the reviewer of the promises. The README also said that more than two failures always stop work, and had no known issues.

**Cause.** Its headline came from the last run on 1,000 machines, whose check of the answers had failed to run.

**Fix.** It gives only times from runs in which every cell was checked, says what three copies cannot survive, and lists the known issues.
`docs/performance.md` says what each older figure was measured on, and how far it was checked. The history of runs is in [runs.md](../runs.md).

**Test.** None, since only documents changed.
