# An array without units took pascals and then hectopascals

**Found by** a review of appends.

**Cause.** An absent label contradicts nothing, and the array kept only its first part's.

**Fix.** The labels that only later parts had are kept in a hidden attribute (`series/later.rs`), and fill the gaps in each comparison. Showing them would claim
something of the first cells that nobody knows.

**Tests.** `test_contradictions.py`.

**Cost.** None.
