# A sample of the land missed the summer

**Symptom.** On 300 machines, the first array that was laid in [patches](../patches.md) gave its fullest node 1.64 times the median's bytes. A cumsum took 14.4 s where it had taken 7.9, and another filled a disk.

**Cause.** The eight sampled steps followed the golden ratio through 20,000 days. That is a stride of 33.84 years, so all fell in half of the year, and one pole's seasonal ice was taken for land.
The test weighed the result by a denser sample with the same stride, and so saw 1.16. A model with the real shards' sizes gave 1.72.

**Mend.** Each step is the best of 256 candidates for spreading the sample over the array and over six likely lengths of a year. A sample has at least four maps, or is not used.
Land weighs 0.35 and not 0.25, and each chain is turned so that few nodes get two patches of land.

**Tests.** `the_fewest_maps_meet_every_season_of_any_long_array`, and the test of patches now weighs by every eleventh day of one year.
