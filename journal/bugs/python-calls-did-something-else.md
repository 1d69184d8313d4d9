# Python calls quietly did something other than xarray's

**Found by** the testers of clients and of leads.

**Cause.** Each had its own. `==` gave way to Python's identity. A list of labels was found by xarray, without the cluster's rules. A `timedelta64` was sent as its count. `isin` rounded a list to float32. NumPy's `array_equal` swallowed a refusal. A range of durations took `2D` for an instant. First arguments were positional only, so xarray's keywords became dimensions. Groups broadcast their keys, and took the stored array's name. `median` borrowed the name `quantile`, and pools stopped at the ends.

**Fix.** Each does what xarray's does, or raises. Lists of labels go to the cluster, which finds them as it finds one, and the client's own search is gone.

**Tried or guessed first.** A plain `__array_function__` would make xarray take a plan for an array in memory, so it is visible only on the class.

**Tests.** The tests from `test_equality_with_a_date_or_text_raises` to `test_numpy_does_not_call_an_unread_plan_different` in `test_meanings.py`.

**Cost.** A range that ends in `2D` takes more cells than it did. A dimension that is named as a first argument is, such as `dim`, must be given in a mapping.
