# Counting a job's computed chunks took a box for each brick

**What failed.** A node with `--memory 512MiB` coordinated two jobs of 17 million bricks, and peaked at 3,004 MiB. Nearly all others stayed under 500.

**Cause, by reading.** The first job reported 96 reused chunks, although it only generated an array. If any shard reused anything, the commit's figures listed a box of chunks for every other brick, and sorted those with a key for each.
That is over 150 bytes a brick, which matches the peak. The simulated stage of `tally/large.rs` has no commit, and smaller jobs hid the cost.

**Wrong guess.** The coordinator's costs were thought to follow its shards alone, so the source's manifests were suspected first. It does not load those.

**Fix.** Boxes are joined along time as they come, so about two for each column are kept. The test is `boxes_are_joined_without_room_for_them_all`. The large job has not been repeated.
