# The scrub read indexes and manifests from the page cache

**Found by** the storage tester, who flipped a bit of an index below the file system.

**Cause.** Only prefetched tiles bypassed the cache, and a direct read that failed was repeated through it.

**Fix.** A file that is opened for streaming is always read directly, and checks open manifests that way. The tester's script still failed
once, with every copy sound. The likely cause is that the node which received an upload wrote its tiles in another order than a repair does,
so it now writes them by number like the other replicas.

**Tests.** `a_stream_never_reads_from_the_page_cache`, in `platform`.

**Cost.** Two small direct reads for each file that a large job streams.
