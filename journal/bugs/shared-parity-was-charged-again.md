# Parity that reruns shared was charged again for each

**Found by** the tester of parity. The disks did not grow, but the seventh run was refused for its quota.

**Cause.** A keeper did not say how much of its parity it had linked, so the commit took all of it for new. The leader's estimate of the room that a move needs used the same figure.

**Fix.** A keeper reports the bytes of the rows that it links.

**Test.** `test_parity_that_reruns_share_is_charged_once`.

**Cost.** One field in a message. Versions that were committed earlier keep their charges until they go. Not timed.
