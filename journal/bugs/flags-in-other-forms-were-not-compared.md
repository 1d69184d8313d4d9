# Masks with opposite flags were joined

**Found by** the new tester of clients.

**Cause.** Flags were read only from a list of numbers and one text.

**Fix.** Either attribute may be a list, a text or one value.

**Tests.** `test_flags_are_compared_in_any_form`.

**Cost.** None is known.
