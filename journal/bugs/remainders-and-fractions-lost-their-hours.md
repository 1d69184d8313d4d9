# A duration lost its unit under `fmod`, or times a fraction

**Found by** the tester of the fixes for labels. Hours were then added to a date as days.

**Cause.** `fmod` and `copysign` were missing from the steps that keep a duration, and a factor counted as a pure number only if it had no `units` at all. `floor_divide` had its own copy of that test, which forgot spans.

**Fix.** `Scale::is_pure` is the one test, and takes any spelling of `1`.

**What is left.** An array with no units is taken for pure numbers, as the manual says. So `t * (1 / t)` is labelled as a duration, with the right cells.

**Tests.** `test_a_remainder_or_a_fraction_of_hours_is_in_hours` and `test_a_duration_over_a_span_is_a_number`.

**Cost.** None is known.
