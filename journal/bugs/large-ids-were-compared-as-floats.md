# Stations with large ids were taken in a swapped order

**Found by** the testers of files and of leads.

**Cause.** Three hashes of coordinates rounded them to float32 or float64, so that their type would not matter.

**Fix.** A coordinate of whole numbers has a second, exact hash, in `exact.rs`. It counts wherever both sides have one, so the hashes that earlier releases stored still compare.

**Tried or guessed first.** Giving the exact hash only to numbers that float32 rounds would miss a part whose ids all happen to be even.

**Tests.** The three tests in `test_told_apart.py` whose names end in `exactly`.

**Cost.** A left-out grid of whole numbers is hashed twice. That was not timed.
