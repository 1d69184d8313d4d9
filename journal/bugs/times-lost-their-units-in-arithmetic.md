# Dates and durations lost their units in arithmetic

**Found by** the second new tester of clients. The sum of a date and a duration was a regression.

**Cause.** A result's attributes were merged from its operands', which drops units that differ. A NumPy scalar counted as an array, `round` multiplied, and a spread of dates got no `span_units`. The bare numbers then passed every check, so 18 hours were added as 18 days.

**Fix.** A sum or a multiple takes its scale from the operand that is the time. `//`, `%`, `round` and standard deviations keep theirs. `polyval` refuses labels in other units than a fit along digits had.

**Tried or guessed first.** `keep_attrs` cannot mend `round`, since it never restores the units of times.

**Tests.** Four in `test_meanings.py`, from `test_a_date_plus_a_duration_is_a_date` on.

**Cost.** A duration that is converted with `//` needs its new units from `assign_attrs`, as with `/`.
