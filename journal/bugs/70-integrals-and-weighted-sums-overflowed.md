# `integrate` overflowed, and a weighted sum of uint64 was rounded

**Found.** By the clients' tester and the compute tester.

**Cause.** NumPy's nanoseconds end at 292 years. The weighted sum went by the common type, which is float64 for uint64 with any signed type.

**Fix.** The planner measures steps in 128 bits. The sum looks at each side's type, multiplies in int64, and fails the job if a product does not fit.

**Test.** `test_labelled.py` and `test_inputs.py`.

**Cost.** That sum is now int64.
