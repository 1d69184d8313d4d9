# Histograms and grouped quantiles were refused, since a line spanned only whole dimensions

**Found by** the testers of guards and of analysis, with a long series, many short profiles, seven keys, and a monthly median of a region.

**Cause.** A line was either too long, or so short that its bins outweighed it. Sums of integers also had three results a bin, and so were refused short of 32,768 bins.

**Fix.** The first dimension of a line can be cut into runs (`lower/runs.rs`): equal ones for `bins`, and one for each pool of a quantile. A bin's total and count share the first key's axis, which leaves room for that of the runs. With very many bins of integers, the counts have a stage of their own.

**Tests.** `test_cut_plans.py`, and `a_histogram_of_many_short_rows_stores_little` in the planner.

**Cost.** Not timed. Formulas gain `Index::Runs` and `LineKind::InRuns`. Float sums by bin over lines of more than 4,194,304 cells with their keys can differ in their last bits. They are other operators, so no earlier work is reused for them.
