# Unwritten records were read as 0

**Found by** the connectors' tester. With filling off, the records past a variable's own length gave 0, or `add_offset`.

**Cause.** They were padded with HDF5's fill value, which is then unset.

**Fix.** `read/unwritten.rs` gives them NetCDF's fill, and likewise each chunk that was never stored.

**Wrong guesses.** The library reports "never fill" as "always". A reviewer found that the first fix passed one side too many to the reader of version 2
B-trees, which refused sound files.

**Tests.** `test_netcdf4.py`, for each kind of index.

**Cost.** The index of such a variable is read whole when it is opened. Unwritten cells inside a stored chunk cannot be told from real ones.
