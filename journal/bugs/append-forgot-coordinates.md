# An append forgot the coordinates that the array lacked

**Found by** the clients' tester. An array whose first part was bare took two depths, a flipped latitude, and the same dates twice.

**Cause.** Every check walked the array's own coordinates.

**Fix.** The array's hidden record keeps a hash of each such level, place and index, and the span of the dates (`later/unkept.rs`).

**Rejected.** Taking the coordinates on would label the first cells with a guess. The tester also proposed to drop a scalar that a part leaves out. That would lose
labels at every append of bare cells, so it was still taken to be unchanged. Such a part is [now refused](../archives.md).

**Test.** `test_repeats.py`.

**Cost.** Such an array refuses a late day within the span, as a dated one does.
