# Another mean of the same array hid last night's monthly means

**Found.** By the rig's `nights`, which reruns monthly means and an anomaly from a fixed baseline. The monthly means read the whole archive each night: 416 MB at 1,500 days, and 1,700 at 6,000. By themselves they did not.

**Cause.** A lineage leaves out a reduction's groups, which grow each night, and its span of time. So every mean over time of one array had the same lineage, and each job found the other's bricks as its previous output.

**Fix.** The lineage also has whether the groups are periods, and the lengths of their first two runs. Those stay as the array grows. A grouped reduction's first rerun after the upgrade finds no previous output.

**What is left.** Groupings that agree in both, such as two calendars of seasons with equally long first ones, still hide each other. That costs only time.

**Test.** `test_other_means_of_an_archive_do_not_hide_its_monthly_ones`.
