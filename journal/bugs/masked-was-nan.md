# NaN stood for NumPy's `masked` (192)

**Seen.** In a user's function, a masked array with no cells left reduced to NaN. `if mean:`, `np.isnan(mean)` and `mean != 1` were then true, where NumPy's `masked` is false in all three. No release had it.

**Cause.** The translator had no value for `masked`, and only failed the lines that asked about it by name.

**Fix.** A number that may be `None` already has a flag for each line, which paths and loops merge. `masked` is a third such flag (`masking.py`). Every operation that does not know of it goes through `definite`, which fails the line, so a use that was not thought of cannot give a wrong answer.

NaN is not always what NumPy stores: `a[0] = masked` gives NaN, but `a[:] = masked` and `np.asarray(masked)` give 0. The first is copied, and the others fail.

**Tests.** `test_function_differences.py` compares eleven uses with Python's, on floats and on integers.
