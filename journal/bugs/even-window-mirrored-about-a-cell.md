# An even window that was mirrored about a cell failed its job (171)

**Seen** by the random tests of seams, in 3 of 60 seeds: `map_window` failed with an index out of range. No release had it.

**Cause.** A window of 2 has one cell before its own and none after. Mirrored about the first cell, the one before is the second, which the window does not reach. A first tile of one cell did not have it.
It needs no seam. I first looked in the new padding, since only that had changed.

**Fix.** That rule needs an odd width. The other rules stay within the window's reach.
