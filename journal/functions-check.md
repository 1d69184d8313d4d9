# An independent check of users' functions

A reader who had not written `apply_ufunc` or `recur` spent half an hour looking for silent wrong answers, and for harm to nodes.

## Wrong answers

The method was to read the translator, and write a function for each doubt. About 300 were run by the nodes' interpreter and by Python, on lines with NaNs, infinities, ties and constants.
The 190 of them that call the libraries were run on `float64`, `float32` and `int16`. About thirty calls were compared with `xarray.apply_ufunc` or a plain loop, on a cluster of five processes.
The finds about tables of classes, edited files, generators, iterators, `ravel`, `np.diag`, declared types, repeated arguments and `recur` were each seen on that cluster. The others were seen only in the interpreter.

[The bug's file](bugs/functions-gave-other-answers.md) lists them, with their fixes. There were three patterns:

- **What Python does lazily, the translator did at once.** That is harmless until `except` catches the extra error, or an iterator is used again.
- **A version copied where NumPy shares, or shared where it copies.** The rule about twins is sound, but each version has to use it. No test asks of every version whether its result shares cells with its argument, and one would be worth writing.
- **SciPy takes another route for some arguments,** which shows only with NaNs or ties.

These held: the order of core dimensions, transposed and reversed inputs, crops of a result, excluded dimensions, labels that disagree, changed globals and tables between two calls (also `0.0` against `-0.0`),
late binding in closures, swaps of rows, arrays that differ between paths, slices past the ends, and some twenty other ways to mix lines without `vectorize`.

One difference follows from the manual, and was left. A state of `recur` has one type, so a step that gives a Python float on one path and a `float32` cell on another rounds both to `float32`.

## Harm to nodes

None was found. Five nodes of a debug build each had one thread and 512 MiB, on a busy machine. Each case was run once, apart from the last.

| Tried | Seen |
|---|---|
| An endless loop, and long work on an array of two million cells for each line | Small jobs took 0.2 to 0.4 s beside them, and 0.1 s alone. The nodes were idle two seconds after a cancel |
| An array of 10¹² cells, and a list that grows for ever | Each job failed with its line |
| Three jobs whose lines each take 16 million cells of scratch | All finished. No node passed 274 MiB |
| Two of five nodes killed while a function ran, twice, with different nodes | The result had the bits of the plain loop |

## Not tried

- Functions under numba, which was not installed, and older versions of Python, NumPy and SciPy.
- Programs written by hand to defeat the verifier. Its source and the interpreter's were hardly read.
- Different processors, paused or cut-off nodes, `client.latest`, saved plans, and reuse after an append.
- The source of the distributions, special functions and Fourier transforms, which were only run.
- The client's extension at hand was too old to parse the step `run` in a result's history, so the scripts left that step out of their requests to read. The nodes were unchanged.
