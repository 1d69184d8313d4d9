# A sound backup could not be used

**Found by** the connectors' tester. An export with a 70 KB attribute was called damaged. A restored archive refused its nightly append. A restore of 4 MB took
13,500 requests. An interrupted export could not be finished after an append.

**Cause.** The library gives up if its first read ends within an attribute. An export dropped the record of the source's variable. A shard was opened anew for
each chunk. The refusal did not say whose the place was.

**Fix.** The header is read again with more room. `integrity/records.rs` carries the hidden records. A read keeps its shard. The refusal names the version to
export.

**Tests.** `test_restores.py`.

**Cost.** An array that is restored from an export of 0.2.0 takes the variable of its first append.
