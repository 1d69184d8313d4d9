# Ctrl-C just after `put` had committed did not say so

**Found by** the clients' tester. The user would then repeat the write.

**Cause.** Only the call that asks for the commit added the note. The rest of `put` did not.

**Fix.** The upload keeps its job's record, and one handler round all of `put` reports it.

**Test.** `test_told.py`.

**Cost.** None.
