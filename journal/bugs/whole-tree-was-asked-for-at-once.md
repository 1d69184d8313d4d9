# A reduction over many bricks exhausted the nodes' memory

**Found by** the tester of stress and limits. Three steps on an array of 1,000 cells took three voters past 2 GB in four seconds, and so did a maximum over 15,000 small bricks.

**Cause.** Each total asked for both of its halves at once, so the calls and witnesses of every leaf were alive together. A leaf reserves memory only once it is reached.

**Fix.** A total with more than 256 leaves, and more than 16 for each shard, makes its halves one after the other. Scans use the same code. The order of additions is the same.

**Tests.** `test_a_reduction_over_many_bricks_stays_within_the_memory_limit`.

**Cost.** Not timed. In so long a column, each run of leaves waits for the slowest of the run before it.
