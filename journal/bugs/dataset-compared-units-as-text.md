# A dataset refused two spellings of one unit

**Found by** the tester of the fix for datasets.

**How it showed.** `compute` refused `degrees_north` beside `degree_north`.

**Cause.** Python compared the text.

**Fix.** The extension makes the cluster's own comparison.

**Tests.** `test_variables_may_spell_a_coordinates_unit_differently`.

**Cost.** None. Not timed.
