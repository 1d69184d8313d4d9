# A saved plan kept values that the user had taken from the array's times

**Found by** the clients' tester. After an append, plans with `t[-1].dt.year`, `t[-1] - t[0]` or the latest month ran with the old values.

**Cause.** xarray computes those on the client, so they reached the plan as constants.

**Fix.** The client remembers which times the user has been given. `_copied.py` judges each later operand, selection, coordinate and attribute by its name, labels and
value, and `_typed.py` clears those that are constants of the calling code. A saved plan that has such a value starts with an `expect` step on the length and last
label of the times that were read, so weights from a fixed year still run.

**Rejected.** A subclass of DataArray could carry its origin, but fails `xarray.testing`'s comparisons and is lost in `int()`. A marking coordinate or attribute would
show in results. Guarding every plan of a user who has looked at the times would refuse most sound ones.

**Wrong at first.** The tester of this fix showed that sound plans were refused once the user had looked at the times: a fixed period's weights, constants that came
through NumPy or a helper function, and attributes that looked like years. It also missed times from `compute()`, and lengths from `sizes`.

**Still open.** A value that keeps no trace of the times, such as `math.sin(int(day))`, is saved as a constant. So is `len(sst) - 7`, since guessing at
such numbers would refuse sound plans. `test_open_labels.py` shows it.

**Tests.** `test_saved.py`.

**Cost.** `expect` has a new field. A computed number that happens to equal a part of the last date is guarded too, and `save` says so.
