# Large grids were compared only at their ends

**Found by** the tester of leads. Grids that lay 10 degrees apart in the middle were joined, and so were `lat` and `lon` exchanged.

**Cause.** The digest was of 512 cells of each coordinate, sorted.

**Fix.** Each coordinate that is left out is hashed whole, by name, and is compared with one that the other side kept too. The old digest stays, for arrays that
have no other.

**Tests.** `test_large_grids.py`.

**Cost.** Every file's large coordinates are read in full. An older array is held to the whole grid only from its first new append.
