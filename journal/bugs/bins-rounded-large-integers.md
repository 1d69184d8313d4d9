# Bins rounded integers past 2^53

**Found by** the reader of the journal.

**Cause.** Without `exact`, integers were totalled as float64, which is the result's type because a bin may be empty.

**Fix.** They are always totalled exactly, and the job fails if float64 would round the result. The formula differs, so earlier work is not reused.

**Tests.** `test_integers_in_bins_are_exact_or_fail_the_job` in `test_meanings.py`.

**Cost.** Each line has three results for a bin, where it had two. That was not timed.
