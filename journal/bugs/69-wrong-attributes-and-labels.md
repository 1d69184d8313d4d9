# Results got wrong attributes, coordinates or dates

**Found.** By the clients' tester, against xarray.

**Cause.** Arithmetic counted dropped axes when it chose whose attributes to take. Coordinates were compared only in one order of dimensions. A `date`
was sent as a whole day. `diff` followed an old xarray for `n` above 1. The engine gave undated times to xarray's decoder. Pickling thawed the cached
attributes.

**Fix.** Each is mended where it arose. `assign_coords` refuses a dimension's name with a value of another shape.

**Test.** `test_labelled.py` and `test_inputs.py`.

**Cost.** `diff(n=2, label="lower")` is labelled one step earlier, and a `date` means its midnight. Both references were changed to the new rule for
`diff`.
