# `--memory` was no bound

**Found** by the tester of the guards and by reviewers. Sixty analysts who opened one array took a node to 3 GiB, a plan of 180 KB took 1
GiB on each of several nodes, and so did large attributes or 3,000 jobs at once.

**Cause.** Budgets covered cells and bodies, but not what a body becomes when it is parsed, nor labels, nor running jobs. Each reader of
labels fetched its own copy, and the planner kept a copy of the attributes for every step.

**Fix.** Readers share one fetch of labels, and few are loaded at a time. A request waits for room for its parsed form and for the labels
that it plans with, and a witness does the same from budgets of its own (`api/src/room.rs`). The values in a request's JSON are counted
before it is parsed. The planner keeps only the results that later steps name. A node drives 32 small and 32 large jobs of one user at a
time.

**Test.** `test_crowds_and_large_labels_stay_near_the_memory_limit`, and the unit tests of `json.rs`, `turns.rs` and the planner's labels.

**The widest windows.** A rolling window of 16,384 cells took a node with 512 MiB to between 640 and 700 MiB (`test_open_bounds.py`). Work that is larger than its
budget runs alone, but still takes what it needs. Fetching its halo two parts at a time changed nothing. In one run with the allocator returning freed pages
at once, the peak was 580 MiB and the job took twice as long. Trimming the heap only near the limit gave 620 to 660 MiB. Reserving each pass's decoded halos
from the budget for bricks gave 680 and 700 MiB. Now the allocator returns freed pages at once, but only until ten seconds after the
start of the last brick whose inputs were larger than their budget (`node/idle.rs`). The peaks were then 558 and 583 MiB, of which an idle process takes about
100, and the job took 30 to 41 s on a busy machine, where it had taken 22. The test allows 612 MiB. That was too close to be sure of. It lost its mark once [stages bounded their halos](stages-held-unbounded-halos.md).

**Cost.** A request may have 262,144 values in its attributes. Plans with large labels or values run a few at a time on each node.
