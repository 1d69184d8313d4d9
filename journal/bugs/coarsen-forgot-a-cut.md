# `coarsen` forgot that its dimension had been cut (221)

**Found by** a tester, who put 31 kinds of step between a selection and a periodic window.

**Cause.** `coarsen` marked its axes as whole, so a window then joined the two edges of a region. The reference did the same, so the random plans agreed.

**Fix.** The coarse axis keeps what was known of each end.

**Test.** `a_cut_axis_cannot_wrap_round_after_its_cells_have_moved`, and the tester's script, which failed before.
