# Sound files were refused, or called damaged

**Found by** the connectors' tester. They had Fletcher-32 after a compressor, numcodecs' default settings, 1,500 global attributes, a plain dataset beside the
variable, or a key such as `in//notes.txt`. A WRF series passed the limit on labels. The clients' tester added Blosc items that are larger than cells. An export
to `out.csv` made a folder, and a decomposed letter made a file that xarray could not open.

**Cause.** Each was a fault of a library, or a case that nobody had tried.

**Fix.** Those Zarr codecs are read by our own decompressors. A group whose attributes cannot be read does without them, if its index shows that it has no
`coordinates`. Keys that no path leads to are left out of listings. A grid that grows is left out when there is no more room. Other formats' endings are
refused, and names are composed.

**Tests.** `test_odd_inputs.py`, `test_netcdf4.py`, `test_large_grids.py`, `test_stores.py` and `test_restores.py`.

**Cost.** A Blosc chunk is always decompressed whole.

## A variable with over 512 KiB of short attributes

**Cause.** Such a heap has a second level of blocks, whose offsets the library counts from the wrong place. It reads a dataset's attributes as it opens it, so
they could not be passed over as a group's are.

**Fix.** `read/heaps.rs` reads the heap, checks its checksums, and shows it to the library as a heap of one level.

**Test.** `test_hdf5_layouts.py`, which also damages the last attribute.

**Cost.** Such heaps are held while their file is open, up to 64 MiB, which is the limit on an array's labels.
