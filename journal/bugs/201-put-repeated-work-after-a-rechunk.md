# `put` still repeated a rechunk's work if other steps followed it

**Found.** By counting the calls of a source's blocks under fifteen kinds of graph.

**Cause.** Blocks counted as sharing work if a third of their tasks were common, so a few steps after the rechunk hid it. Distributed workers never shared any, and a block that an upload's parts cut in two was computed for each.

**Fix.** Any common task counts, distributed workers keep a band until it has been fetched, and a Dask block that is cut goes through the temporary file. That file now stays within half of the free space.

**Cost.** Cheap graphs of 390 MB took 0.72 to 0.74 s once warm, against 0.62 to 0.79. Dask's `processes` scheduler still repeats shared work, and so does an array that must be split into several bands.

**Tests.** `test_a_put_computes_the_source_of_a_rechunked_array_once`, and the same with distributed workers.
