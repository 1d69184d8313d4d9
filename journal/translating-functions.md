# Translating users' functions

**The problem.** Nodes run only small typed programs, and users write Python. Of the functions that people give to `apply_ufunc`, half work along an axis, and most of those use slices, masks or NumPy's calls.
The prototype read loops over scalars, gave each name its widest type, and had no array expressions. A translator must also never give another answer than Python without saying so.

**The design.** The function is run once, at the call, on values that stand for numbers and arrays. Whatever is known then (globals, types, numbers of dimensions, strings, functions) is worked out, and the rest is written down.
So `if axis is None`, `isinstance`, `**kwargs` and callbacks cost nothing, and the library can be ordinary Python with NumPy's signatures. It is about half of the code, and needs nothing new of the nodes.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| A name that holds `150.0` on one path and a float32 on another | The widest type changes the rounding of every later step. Float32 turns a sentinel of `1e300` into infinity. Refusing rejects nearly every loop on float32 | A flag for each kind that it may have. An operation is written once for each kind that it may be done in, and flags that nothing reads are dropped. The bucket model keeps one flag and two extra operations on float32, and none on float64 |
| `total / count` with no values | Python raises for its own numbers, and NumPy gives NaN | The same flags tell which |
| A name that stands for different arrays on different paths | Handles to arrays would need the nodes to count references. A choice at each load does not cope with an array that is made again in each turn | The meeting has its own buffer, and each path copies into it. Buffers that Python might share are *twins*. Writing to one makes the others stale, and reading a stale one is refused |
| Fusing arithmetic | Keeping formulas under names needs an analysis of later writes | A formula lasts for one statement, or as an argument of the library. `((y - y.mean()) ** 2).sum()` is two loops and no scratch |
| Functions that are not vectorized | A list of allowed patterns | The other dimensions are real axes, whose length is a token. Broadcasting and transposing then work unchanged, and anything that needs the length is refused. A loop over one has a single turn, which may keep no name, leave no loop, and change only its own line |
| A list that grows, an input that is written to, a loop that must be unrolled | An analysis beforehand | Translate hopefully, and on finding out, note a hint and start again. Any refusal inside a short loop first unrolls it |
| Lengths | Constants allow more, such as a spectrum's length. But a saved plan must follow an append | Unknown lengths first, and constants only if that is refused |
| `np.log(2)` | Working it out on the client is free | It is left to the nodes. Otherwise `np.log(x) == np.log(2)` could be false for 2, and the reuse key would depend on the client's processor |
| A file that was edited after its import | `inspect.getsource` gives the new text | The text is compiled and compared with the function's own instructions. That also tells apart the lambdas of one line |
| `recur` | A state whose type changes, as Python's may | A first translation finds the types that a step keeps, and a second takes the states as inputs. A state keeps one type, so the last step of a stored result is all that a later run needs |

## How it was checked

- About 3,500 seeded random functions, with nested loops, `try`, lists, swapped arrays and three types of input, gave CPython's bits and errors. One seed differed, because NumPy's `max` picks either zero; the generator now avoids that.
- Functions of ten public repositories were loaded, given arguments by guessing, and compared with CPython. Of the 308 that ran in CPython with those, 274 gave the same at first. Their refusals led to `out=`, lists of arrays and named tuples, after which 291 did.
  Most of the rest were given floats for integers, or numbers for arrays, by the guessing. This is no measure of unseen functions, since the subset was widened for these.
  One differs: `np.interp` on points that do not rise, where NumPy's answer depends on its earlier searches.
- Numba's types were written from memory of its rules, and its bits matched in all 16 cases at the first run. Numba does not install beside the newest NumPy, so those tests run only with `--oldest`.

**The random functions missed five wrong answers that reading found** ([bug 190](bugs/translator-shared-what-python-does-not.md)). They found none themselves, since they were written with the same cases in mind as the translator.

## Speed

Translating takes 5 to 100 ms, and up to 0.5 s with a Fourier transform. Times below are ns a cell of one thread's CPU, on a busy machine and with a development build, so only the ratios mean much.

| Real transform of | One product for each term, and Bluestein's method above a factor of 40 | Mirrored terms share their products, real cells are packed in pairs, and Bluestein's only above 200 | NumPy, line by line |
|---|---|---|---|
| 360 cells | 148 | 110 | 31 to 37 |
| 365 cells | 1,338 | 187 | 31 to 51 |

## What is open

- A result is built in scratch and then copied to the output. Building it in place would save a pass and a line of memory.
- `cftime` dates, `curve_fit`, splines, eigenvalues, and arithmetic on masked arrays.
