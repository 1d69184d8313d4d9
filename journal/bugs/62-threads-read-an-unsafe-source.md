# `put` read a netCDF4 variable on eight threads

**Found.** By the clients' tester. Millions of wrong cells were committed from NetCDF-3, and Python crashed on NetCDF-4.

**Cause.** `put` sliced any source on eight threads. The NetCDF library is not safe for that, even on different files.

**Fix.** `_cells.Slicer` reads under one lock for the whole process, unless the source is NumPy's, xarray's, zarr's or h5py's. A Dask array is read
under the lock too if its scheduler is synchronous, or if `from_array` has put an unknown object in its graph.

**Wrong at first.** Only the layers that `from_array` names were searched, and an inlined or optimized graph has none. The whole graph is now walked.

**Test.** `test_inputs.py`, with a source that notices a second reader.

**Cost.** Such sources are read by one thread. Compression and sending stay parallel.
