# A revoked token could outlive its revocation

**Found by** reading the documents and the journal against the fault model.

**How it showed.** A node that was cut off served `/metrics` to a revoked token for ever. On every other route it trusted its tokens for two seconds
of its own monotonic clock, which stands still in a suspend and may run slow.

**Cause.** A revocation waited out a lease, so it was only as good as every node's clock.

**Fix.** There is no lease. A node asks the leader for each request, and requests that arrive together share the question. A scraper whose token
cannot be confirmed gets `halocline_catalog_reachable 0`, and nothing else.

Checking the wall clock as well would have caught a suspend, but not a paused virtual machine or a slow oscillator, which stop or slow both.

**Test.** `a_node_that_is_cut_off_takes_no_token_however_little_time_has_passed`, in the catalog's `tests/access.rs`, and `python/tests/test_cut_off.py`.

**Cost.** Each request with a token takes one more round trip to the leader and its voters, and waits for an election that is under way. A node that is
cut off no longer gives its own metrics. A revocation returns 2.5 s sooner.
