# A ttl, or an append across time, stopped three nodes

**Found** by the testers of the guards and of computing. The ttl was `18446744073709551615s 1000ms`. The append added 900,000 points to an
array of one.

**Cause.** `humantime` panics when the parts add up to exactly one second more than a duration holds. And a tile is no longer than its axis
first was, while only the time axis was checked for outgrown tiles, so a brick gained more tiles than its index can hold.

**Fix.** `parse_period` takes the library's panic for a refusal. `Layout::grown` cuts an array afresh once its tiles are a quarter of a new
array's and short on another axis.

**Test.** `an_array_that_grows_across_time_keeps_few_tiles_in_a_brick`, and `test_bounds.py`.

**Cost.** An array that grows across time from a very short axis is rewritten once for each fourfold growth, until its tiles are whole.
