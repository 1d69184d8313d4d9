# A leap of the leader's clock expired arrays

**Found by** the tester who checked recorded histories.

**How it showed.** The leader's monotonic clock leapt by eight days. An array with a ttl of seven was removed, and a retained version was deleted.

**Cause.** The catalog's clock was that one node's.

**Fix.** It may run at most five seconds ahead of the time that most voters have seen pass, going by the steps between the dates in their heartbeats.
A cap on each step would not have held a clock that races.

**Test.** `no_two_wrong_clocks_move_the_catalogs`, in `leader/dates/clock.rs`.

**Cost.** Nothing expires while most voters send no heartbeats.
