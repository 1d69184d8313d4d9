# One of two waiters could take the other's new job for its own ended one

**Found by** a fixer, on a tester's lead that two waiters might start an import again under different request ids if its file was touched. They do not: the id
depends only on the job that lost.

**Cause.** After a waiter had seen its job end, it read the job's record again, which the other waiter might have replaced by then. It raised `TypeError` for an
import that went on to commit.

**Fix.** It keeps the record that it saw.

**Test.** `test_waiters.py`, which touches the file too.
