# Edge chunks that HDF5 had not filtered were misread

**Found by** the connectors' tester. With `H5D_CHUNK_DONT_FILTER_PARTIAL_CHUNKS` and only the shuffle or the scale-offset filter, the cells at a dataset's edges
were wrong. With a compressor or a checksum the file was called damaged.

**Cause.** The option is a flag in the layout message, and the chunks' own masks do not show it. The library drops the flag.

**Fix.** `read/edges.rs` finds the flag in the header, and reads the edges through a second handle whose filters do nothing.

About 1,000 random datasets were then compared with h5py, across every kind of index, filter masks, early allocation, user blocks and resizing. None was wrong.
That showed LZF after scale-offset to be refused, for lack of room for that filter's header, which is mended too. SZIP after scale-offset can still be refused.
Scale-offset is not among the filters that the documents offer.

**Wrong guesses.** The first reproduction passed, because h5py sets the chunks again, and that clears the option.

**Tests.** `test_hdf5_layouts.py`.

**Cost.** A header in HDF5 1.10's format is read once more. No brick of an earlier import is reused.
