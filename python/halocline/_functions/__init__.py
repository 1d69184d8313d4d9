"""Translating a user's Python function into a program that nodes can verify and run.

The function is run once, here, on values that stand for numbers and arrays. Whatever is known
already, such as a global, a type or the number of dimensions, is worked out now. Everything else
is written down as the program. Calls are inlined, including those of NumPy and SciPy, whose
versions in `library` are written in the same subset of Python.

| Layer | Modules |
|---|---|
| The program | `code`, `emit`, `ops`, `tidy`, `program` |
| Numbers and arrays | `kinds`, `numbers`, `arrays`, `shapes`, `indexing` |
| Other values | `values`, `lists`, `sequences`, `merging`, `masking` |
| Source | `source`, `liveness`, `frames` |
| Python | `statements`, `loops`, `expressions`, `operators`, `members` |
| Calls | `calls`, `decorated`, `versions`, `primitives`, `library` |
| The entry | `translation`, `apply`, `recurrence`, `neighbours`, `ordering` |
"""
