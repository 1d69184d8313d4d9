# `bytes_read` left out what other nodes read for a job

**Found by** a comparison with the disks' own counts: a quantile and a rechunk reported about a quarter.

**Cause.** A stage that moves cells asks other nodes for tiles. That request names no job, so its reading was charged to nobody.

**Fix.** The node that asks counts the stored bytes that it is sent, in a counter of its own, and a job's stats add that to `bytes_read`.

**Tried or guessed first.** Adding them to the asker's own `BytesRead` would make its disk look faster than it is, and would falsify its metrics.

**Tests.** `test_bytes_read_counts_what_other_nodes_read_for_a_job`. On twelve nodes a rechunk of 4.2 MB had reported 8.4 MB, though three nodes each take all of it.

**Cost.** None. A tile that is cut or rebuilt before it is sent counts as its own size, which is less than was read. The serving node's `job_bytes_read_total` still lacks these reads.

`generate --help` also offered `--dtype float64`, which it refuses. The flag is now hidden, and still takes `float32` (`test_generate_offers_no_type_that_it_refuses`).
