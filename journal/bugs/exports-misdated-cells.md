# Exports gave cells that are dates another meaning

**Found by** the testers of clients and of files. Land became the origin's date, bounds stayed in days beside a time in minutes, and `UTC+8` was 16 hours off.

**Cause.** Only coordinates were made portable. A dataset's export also compared its variables' times by their spelling.

**Fix.** `cf/portable_cells.rs` respells the units of cells, converts bounds to their coordinate's, and keeps xarray from decoding cftime dates of which one is missing.

**Tried or guessed first.** Leaving a coordinate with bounds in its own units would bring back the times that xarray truncates.

**Tests.** The last three in `test_dated_cells.py`.

**Cost.** A client reads such floats twice, since it must know of a missing one before it writes the header. URLs and the nodes' exports show them to xarray as numbers, even if none is missing.
