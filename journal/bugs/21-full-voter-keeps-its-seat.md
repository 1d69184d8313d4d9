# A voter with a full disk kept its seat, and counted as good

**Found by** the storage tester.

**Cause.** Its log was opened again every second, and each time it told the leader that it was taking part.

**Fix.** The leader judges voters by how far their logs reach. One that lags for 3 s is not counted on, and after 10 s it is replaced, by a
node that has room for a log. `ready` is also false while most voters refuse a small change.

**Tests.** `half_dead::a_voter_whose_disk_is_full_loses_its_seat`.

**Cost.** A voter that needs over 10 s to take a snapshot may be replaced.
