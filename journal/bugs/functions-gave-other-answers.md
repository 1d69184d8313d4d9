# Functions gave other answers than Python's, without an error (191)

**Found by** [an independent check](../functions-check.md), which read the translator and compared it with Python. No release had these.

| A function that | Got | Cause | Now |
|---|---|---|---|
| Without `vectorize`, wrote `table[classes] = ...` | A table with only its own cell's mark | Only loops over the lines were checked for writes that lines share, and not arrays of indices | Refused |
| Was imported, and then had one line of its file indented | The edited function | The comparison of bytecode left out where jumps go | Refused |
| Had `next`, `any` or `all` of a generator inside `try` | The handler's result | All items were worked out first, so one that Python never reaches could raise | Stops at the deciding item |
| Called `next` twice on a `filter` or `map`, or used an iterator inside a comprehension | The first items again | Those were lists, and a loop that is written once counted as one use | Refused |
| Changed `x[::2].ravel()`, or the result of `np.ascontiguousarray` | A changed `x` | Any view of one dimension was kept as a view, where NumPy copies | Refused |
| Changed an array after `np.diag`, `diagonal`, `np.broadcast_to`, `np.poly1d`, or giving it as a mask | The old cells | These copied, where NumPy shares | They share |
| Gave a local lambda to `np.vectorize` or `np.fromfunction` inside `try` | The handler's result | NumPy was handed the translator's own object, and its error was taken for the function's | Refused |
| Was a step of `recur` that gave a Python integer on one path, and an `int8` cell on another | 100, -56, 44 | The state took the narrow type | The state is `int64` |
| Without `vectorize`, gave 300 with `output_dtypes=[np.int8]` | 44 | The result was cast, where xarray leaves it | The line fails |
| Changed an array that was passed as two arguments | The old cells under the other name | Each input has its own copy | Refused |
| Called `interp1d` at a point beside a NaN, or with repeated points | NaN, or the other point's value | SciPy hands that case to `np.interp` | The same |
| Called `fftconvolve` on a NaN | Numbers away from the NaN | It is a direct convolution here | All NaN |
| Called `gaussian_filter` with a width of 0, `uniform_filter1d` or `np.take` with truth values, or `find_peaks` with a list of two limits | NaN, other cells, or an error | Each case was overlooked | As in the library |
| Called `linregress` with one value of x | An error, or its handler's result | It followed an older SciPy than the tests' | NaN |
| Called Python's `sum` on a complex or masked array, or `len` on a polynomial | NumPy's total, or the number of terms | Methods stood in by name, and a length was that of the first field | Refused |
| Asked whether the mean of a masked array with no cells was masked, or filled it | That it was not | NaN stands for `masked` | That line fails |
| Subtracted from a sum of unsigned integers | A negative number | The sum was `int64` | It is `uint64`, and a line that would wrap fails |
| Stopped early in a `map`, or gave `math.sqrt` as a `key` | The handler's result, or NaN | All items were worked out first, and under the library's rules, which raise no errors | `map` is lazy, and the caller's rules hold |
| Stopped early in a `filter`, or in a generator inside `zip`, within `try` | The handler's result | All items are worked out first | A line that meets an error there fails |
| Used a `zip`, `enumerate` or `reversed` of tuples twice | The items again | It was a tuple | Refused |
| Had `print(items.pop())` | The list unchanged | The arguments were skipped | They are worked out |
| Changed an array of no dimensions under one of two names | The old value under the other | A number stands for it | Refused |
| Called `beta`, `betaln` or `digamma` at a pole, `entropy` of negative numbers, `nanstd` of too few integers, `spearmanr` with NaNs and infinities, or `poly1d` with leading zeros | NaN or another number | Each case was overlooked | As in the library |

**Why some lines fail, and are not refused at the call.** Sums of unsigned integers and tests for `masked` are right on nearly all lines, so a refusal would stop sound functions.

`masked` was at first still NaN in arithmetic, conditions and `np.isnan`. [It is now a flag](masked-was-nan.md).
An array of no dimensions is known as one only if `np.array`, `np.asarray`, `np.zeros` or the like made it.

**A wrong turn.** The first lazy `any` wrote a branch even where its test was a constant. Its result was then no constant, and the library refused a sound call of `percentileofscore`. The library's tests showed it.

**Tests.** `test_function_differences.py`, and one in `test_function_jobs.py`. Each case that the check found failed on the earlier translator. The comparison of what a `try` covers, in an edited file, has no test of its own.
