# Dates in float32 were compared by their mean after the 256th

**Found by** the tester of the fix that added the first 256.

**Cause.** The record of unlisted dates is bounded, and no hash outlasts rounding. So a sum stood in for the later dates.

**Fix.** The sum is gone. More than 256 dates agree only if their hashes do, which whole days and equally written files satisfy. Otherwise the refusal says that it cannot be told.

**Tried or guessed first.** Any bounded summary that tolerates rounding has collisions, so a better one only makes them rarer.

**Tests.** `test_late_float32_dates_are_not_compared_by_their_mean`.

**Cost.** Over 256 equal dates that two files round differently need `--assume-same`.
