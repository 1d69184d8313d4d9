# A cut listing was taken as whole, and two exports could mix

**Found by** the connectors' tester. A server without ListObjectsV2 gave 1,000 of 1,100 days. The documents admitted the mixing, in a bucket that ignores
`If-None-Match`.

**Cause.** `object_store` never reads `IsTruncated`. In such a bucket the second marker replaced the first.

**Fix.** `outside/src/listings.rs` refuses such a page as it arrives. An export first writes a bid. If the bucket lets it write that twice, it goes on only if
it sees no other bid.

**Tests.** `test_stores.py` and `test_restores.py`.

**Cost.** An export to a bucket has one more hidden file. In a careless bucket two exports that start together may both be refused.
