# An append stored a label twice

**Found by** the clients' tester. An unsorted archive took 10 January again. A float32 time took the hour that it had been rounded from.

**Cause.** A new label was compared only with the one before it, and exactly, after both had been widened.

**Fix.** It is compared with all the old ones, within half a place of the coarser float (`cf/spans.rs`). Series and regions allow the same. An unsorted array
takes any new label.

**Tests.** `test_odd_inputs.py`.

**Cost.** None.
