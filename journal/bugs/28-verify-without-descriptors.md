# Out of file descriptors, `verify` called a sound array lost

**Found by** the tester of guards.

**Cause.** Any failure to open a file was taken for damage.

**Fix.** A lack of descriptors or memory raises no alarm, and fails the replica's check. If a brick would seem lost while a live replica
gives no answer, `verify` asks again for 5 s, and then fails with that replica's reason.

**Tests.** `test_half_dead.py`.

**Cost.** None.
