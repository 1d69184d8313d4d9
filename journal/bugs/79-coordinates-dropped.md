# Coordinates were dropped silently

**Found by** the connectors' tester. Labelled scales, `y(x, y)` and a path into a tree each lost coordinates, and with them the checks on appends. The clients'
tester added an array's folder that is a link, and `char qc(station)`.

**Cause.** The library named a dimension after its scale's label, and kept the prefix `_nc4_non_coord_`. A store's root was looked for one folder up, after
links were resolved. Characters always ran along their last dimension.

**Fix.** `read/scales.rs` follows the NetCDF library. The root is the outermost group, along the given path and then the real one. Characters are joined only
where xarray joins them.

**Tests.** `test_netcdf4.py`, `test_stores.py` and `test_odd_inputs.py`.

**Cost.** Such files now give other names of dimensions than they did, so an array from them must be imported again before it takes appends.
