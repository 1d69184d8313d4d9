# Damage that a file could show was missed

**Found by** the connectors' tester. A flipped bit in a large entry of a zip, or in an index of HDF5 1.10, gave wrong cells. A lost `.zattrs` gave packed
integers.

**Cause.** Large entries were read in place, the library skips the checksums of an index's blocks, and consolidated metadata was never read.

**Fix.** An entry is checked once before it is read in place. `read/chunk_index.rs` checks every block. An array or a `.zattrs` that the consolidated metadata
lists must be there.

**Tests.** `test_stores.py`, and `test_netcdf4.py` with indexes of up to 140,000 chunks.

**Cost.** Each reader reads a large entry, or an index, once more.
