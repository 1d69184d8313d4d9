# A label past 2^53 was rounded

**Found.** By the core's tester. Over HTTP, a `sel` of large integers committed other cells. Python and the command line send such labels as text.

**Cause.** Every number in a label was parsed as float64.

**Fix.** An integer that float64 would round keeps its digits, as text does.

**Test.** `test_labelled.py`.

**Cost.** None.
