# A path that dropped large packets did not count as slow

**Found by** the tester of the core.

**Cause.** A flow was metered only as its frames came, so a connection on which none came showed nothing, while pings passed on another.

**Fix.** A bulk connection that has been silent for three seconds, while its peer is heard on another, counts as a crawling flow.

**Tests.** `a_path_that_drops_large_packets_shows_as_a_crawling_inflow`. The tester's script fails without the fix, and passes with it.

**Cost.** None known; not timed.
