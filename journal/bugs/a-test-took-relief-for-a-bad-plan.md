# A test took the scheduler's relief for a bad plan

`a_climatology_stays_with_its_years` asserts that a plan sends no cells. It failed now and then on a busy machine, where the scheduler finds real processes unequal and moves their work.
With twelve copies of the test at once, 11 of 23 runs sent cells, and each of those had substitutes or hedges.

The test now takes the first run that sends nothing, of at most six on new clusters. A plan that moved cells would fail all six.
Other tests that count bytes on real processes may be open to the same fault. That equal nodes move work at all is [the scheduler's first open point](../scheduler.md#what-to-do-next).
