# Quantiles by many groups read their source dozens of times

**Found by** a tester of the last fixes, with daily medians and thresholds over 30 years. A monthly median of eight dimensions was also refused. Release 0.4.0 had neither fault.

**Cause.** [Each pool had become a line](lines-spanned-only-whole-dimensions.md) with a brick of its own. A day of the year needs one step of each tile that it meets, and fetched them all. The pools also took a ninth axis.

**Fix.** Neighbouring pools share a brick, and its pass keeps their tiles, until each tile is fetched about twice or the brick takes 96 MiB. If that is not enough, the input is first stored with shorter tiles. With eight dimensions the pools stay in one line, as in 0.4.0.

**Not done.** Keeping all pools together up to 16,777,216 cells would have brought back their memory, and left larger plans as slow. The runs of `bins` keep a brick each, since a pass may use one line of a key for all of a brick.

**Tests.** Three in `test_cut_plans.py`, and `a_brick_of_pools_takes_little_however_they_are_scattered` in the planner.

**Cost.** The tester's median read 1,146 MiB and now reads 54, and the threshold 1,506 and now 60. A mean of that array reads 59. Monthly medians read the same as before. Times were not compared, since the two builds were not alike. With eight dimensions, all pools together have at most 16,777,216 cells.
