# The translator shared what Python does not (190)

**Found by** reading the translator for wrong answers, twenty minutes after it was first merged. No release had it. About 2,000 random functions had passed.

| A function that | Got | Cause |
|---|---|---|
| Kept last turn's array in a name that began as `None` | Another array's cells | Scratch is reused by spans of the program's text. That buffer was first mentioned in mid-loop, so an array that ended earlier in the turn took its place. It is now made before the loop |
| Changed a short list while looping over it | The old items | The loop was unrolled over a copy. Such a list now moves to buffers |
| Returned a closure on one path, and raised on a later one | The later path's names | A frame kept its last names, and not those at its `return` |
| Changed the result of `np.conj` | A changed input | The version returned its argument |
| Called `np.imag` on a spectrum | Zeros, or a refusal | Only methods of the library's classes stood in for NumPy's functions, and not their fields |

**A wrong guess.** An earlier mismatch, in `a[mask] += b`, looked like a fault of the interpreter in the float32 bucket model, since the reports of parallel tests were interleaved. The assignment had been skipped as if `a[mask]` were a view.

**Tests.** `has_no_array_at_first`, `changes_the_list_that_it_counts` and `returns_a_closure` in `test_function_language.py`, which failed before the fixes, and the library's case of `np.imag`. The random functions now have a name that starts as `None`.
