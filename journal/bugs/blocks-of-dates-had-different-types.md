# A dataset's dates became integers under Dask

**Found by** the second new tester of clients. It was a regression of the fix for missing dates.

**Cause.** The type came from the first cell, and each block chose its own. With land there and an origin before 1678, the two disagreed.

**Fix.** Every block is decoded to the one type. Missing `cftime` cells are NaN, since the new test showed that Dask counts `None` as present.

**Tests.** `test_every_block_of_dates_has_one_type`.

**Cost.** Such a variable has `cftime` dates if it is read lazily and its first cell is missing.
