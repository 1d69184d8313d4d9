# The headers of a series took memory without bound

**Found by** the connectors' tester. Sixteen WRF files took a node with 512 MiB to 1.5 GiB. A 9 KB file that declared 800 MB of text did likewise.

**Cause.** Each header carried every coordinate along the joined dimension, and WRF repeats its grid at each step. Each file alone had room for it.

**Fix.** The files of a series share the room, so such a grid is left out before it is read. Text past the limit is refused unread.

**Tests.** `test_large_grids.py`.

**Cost.** A file's share is judged as if all were as long as it is, so a grid may be left out of a very uneven series that had room. Coordinates of one
dimension are still gathered whole.
