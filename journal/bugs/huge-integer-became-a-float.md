# An integer operand of over 64 bits became a float

**Found by** the core's tester. For uint64 cells, `a < 2**64` was false at the greatest values.

**Cause.** The cluster's JSON parser reads such an integer as a float, so the cells were rounded to meet it.

**Fix.** The Python client compares integer cells with an infinity instead, which is exact, and refuses any other use but division. In JSON such a number is still a
float, as the documents now say.

**Test.** `test_huge_integers.py`.

**Cost.** None.
