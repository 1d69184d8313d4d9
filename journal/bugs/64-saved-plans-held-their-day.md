# A saved plan kept facts of the day on which it was saved

**Found.** By the clients' tester. After an append, a saved `integrate` multiplied new months by the old months' lengths.

**Cause.** The client turned a coordinate into unlabelled weights. In the same way it fixed `squeeze` as index 0, dropped `skipna=False` for integers,
and kept the dates that a function gave to `assign_coords`.

**Fix.** The two integrals are now steps, which the planner lowers from the labels of each run. Where the client still chooses steps by a type or a
length, a saved plan has an `expect` step, and the run is refused if that no longer holds. A coordinate made from the array's own labels travels with
those labels, so they are compared.

**Rejected.** A warning at `save` would have left the nightly answer wrong. Labelling the weights would have refused a sound plan after every append.

**Wrong at first.** The old labels went with every plan, which halved the longest coordinate that could be assigned. Only saved plans carry them now.
Variances and scalar coordinates had no guard, and `months since` was refused. The tester of this fix found all four.

**Test.** `test_labelled.py`.

**Cost.** Two new steps and `expect` in the API. Plans that 0.2.0 saved must be saved again.
