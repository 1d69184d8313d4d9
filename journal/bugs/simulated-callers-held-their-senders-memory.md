# Simulated callers held their senders' memory (113)

**How it showed.** `a_holder_does_not_wait_for_a_dead_keeper` took 3 to 5 s against its limit of 2, in stalls of nearly half a second each. It passed or failed with unrelated changes, since they moved its random numbers.

**Cause.** A receiver now keeps slices of a reply. The simulator handed it the sender's own bytes, which hold the sender's room for replies until they are dropped, or for 500 ms. With 1 MiB of memory one reply filled that room.

**Wrong guesses.** The ledger, the new rule for sharing, and a proxy's wait for a dead holder. Removing that wait made it slower.

**Fix.** The simulated network copies a reply as it delivers it. Real nodes were never affected, and the test is unchanged.
