# `pad` took a date for its count of nanoseconds

**Found by** the fourth tester of clients. An array in days since 2000 was padded with 9e17.

**Cause.** `pad` made a NumPy scalar a Python number with `item()`. That gives a `datetime` for most units, which was refused, but an integer for nanoseconds and for durations in months or years. `stencil` converted times to floats likewise.

**Fix.** Both refuse dates and durations, as `fillna`, `where`, `clip`, `shift`, `isin` and the operators already did. The manual promises only numbers there. NaT still pads with missing cells.

**Tests.** `test_a_time_is_not_taken_for_a_constant` in `test_meanings.py`.

**Cost.** Cells that do count nanoseconds were padded rightly by chance, and now need the number.
