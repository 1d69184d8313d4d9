# A sum along an outer product took ever more memory

**Found by** the third tester of the core. `sin(sst * k).sum("k")` over 8,192 values took nodes past 600 MiB with `--memory 128MiB`.

**Cause.** A column asked for up to 256 leaves at once, whatever their size, and its brick reserved eight totals. Leaves end in any order, so many totals waited for their siblings, on three nodes each.
A counter put those at 40 to 92 MiB a node, in a run that peaked at 235 to 324 MiB. A scan had the same fault where its output lacks most of a column:
`bfill("k").isel(k=0)` reached 683 MiB, and reserved one carry.

**Fix.** A tree's columns share a sixteenth of each node's memory, which decides how many leaves each asks for at once, and never fewer than eight (`worker/exchange/breadth.rs`).
The bricks that want the result reserve that much. Bricks of a scan's own output are asked for as before, since the output sets their pace. The order of additions is the same.
The counter then stayed under 12 MiB, and three runs of the script peaked at 154, 152 and 147 MiB.

**Not chosen.** A node could ask for both halves whenever it has room. But an author and its witnesses would then ask at different times, and totals could leave the memo between them.

**Tests.** `test_a_total_along_an_outer_product_stays_within_the_memory_limit`, for a sum and a scan. Both fail without the fix.

**Cost.** Each run of leaves waits for the slowest of the run before it. That did not show above the noise of a busy machine.
These are seconds in debug builds, run alternately on five nodes with 128 MiB and bricks of 1 MiB. The answers had the same bits.

| Job | Before | After |
|---|---|---|
| `mean("time")` | 2.97, 2.39, 2.05 | 2.85, 2.21, 2.15 |
| `std("time")` | 1.52, 1.74, 1.23 | 2.12, 1.26, 1.19 |
| The last step of a `cumsum` | 1.24, 1.04, 1.68 | 1.88, 1.10, 0.88 |
| The `max` of a `cumsum` | 2.60, 2.29, 2.32 | 3.01, 1.87, 2.00 |
| The test's sum | 8.99, 6.41, 4.73 | 6.08, 5.25, 7.98 |
