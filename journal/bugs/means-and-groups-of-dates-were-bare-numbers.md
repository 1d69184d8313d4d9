# Some means of dates, and the labels of groups, were bare numbers

**Found by** the fourth tester of clients.

**Cause.** Python builds `cumulative().mean()`, and a rolling mean over several dimensions, from a total and a count. A total of dates has no units, and a division drops those of nanoseconds and of spans. The labels of groups took no attributes from their key, in Python or in the planner.

**Fix.** Those means take their attributes from their input plus 0, through a `where` that picks none of its cells. So the planner decides what a mean keeps. Groups take their key's units, calendar and direction.

**Tried or guessed first.** Reading the input's attributes in Python would tie a plan on `latest` to them.

**What is left.** The middles of `groupby_bins` are in the plain numbers that its edges were given in.

**Tests.** `test_every_mean_means_the_same`, `test_groups_of_dates_are_labelled_by_dates` and `test_groups_of_whole_numbers_keep_their_meaning` in `test_meanings.py`.

**Cost.** Two more operations for each cell of those means, in the same stage and with the same bits. These are seconds for 105 MB on five nodes, run alternately on four cores of a busy machine with a development build:

| | Before | After |
|---|---|---|
| `cumulative("time").mean()` | 0.62, 0.60, 0.59 | 0.70, 0.59, 0.62 |
| `rolling(y=5, x=5).mean()` | 2.22, 2.37, 2.49 | 2.49, 2.49, 2.47 |
| `rolling(time=31, x=5).mean()` | 1.99, 2.35, 3.15 | 2.55, 3.14, 2.95 |
