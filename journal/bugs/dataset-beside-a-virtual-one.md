# A file with a virtual dataset is called damaged

**Open.** Found by the clients' tester. A plain dataset is refused if any other in its file is virtual. The NetCDF library writes none.

**Cause.** `hdf5-reader` parses the header of every member to list a group, and fails on a virtual layout.

**Why it stays.** Each of its ways to list a group does that, so a fix needs a reader of HDF5's three kinds of group, or a change to the library. None was written.

**Test.** `test_open_files.py`.
