# Lags of a third of a second moved work between equal nodes

**Found.** `a_climatology_stays_with_its_years` asserts that a plan sends no cells, and failed in three runs of four at a load of 90.

**Cause.** The stages took about a second. Each node that was relieved was only 0.1 to 0.3 s behind the median, which any busy machine brings about. The forecast took that for a pace of a half or less,
expected it to last for twice the stage's age, and so found the node late by more than its margin of 15% and 0.3 s.

**Fix.** A node that is still at work must have fallen 0.8 s behind already, which is as long as a silent one is waited for.
A node at half speed does so after 1.6 s. Asking the same before workers go round a node was tried, and made jobs with parity beside a slow disk take 1.44 times their usual time, where they take 1.34.

**A wrong guess** was that too few bricks gave too little evidence. Each node had over 200. The noise was in time, and not in counts.
The test first took the best of six runs, and now has one again.

[The scheduler](../scheduler.md#asking-for-evidence) has the further rules that longer jobs needed.

**Test.** `a_brief_lag_moves_no_work_in_a_short_job`, in the simulator.
