# `put` masks by a range only when it is told to

## The problem

xarray keeps `valid_min` and `valid_max` through arithmetic. With a range of 0 to 40, `put` of `sst - sst.mean()` lost five of ten cells, and of `sst *= 10` six,
with only a warning.

## The options

| Option | Outcome |
|---|---|
| Judge whether the range is left over, as 0.3.0 did, from the encoding, the range's type and Dask's graph | Arithmetic in place keeps the encoding, and a loaded selection of joined files keeps no graph |
| Never apply a range, as xarray does | Flags outside the range, such as 254 for land in sea ice, would silently become data |
| Ask only of decoded DataArrays | One that was opened with `mask_and_scale=False` takes the same arithmetic and joins, and loses the same cells |
| **Ask whenever a range would mask a cell** | Chosen. A range that masks nothing needs no answer |

The same holds for coordinates, for default fills of integers, and for a DataArray in a plan. The refusal comes from the first part that has such a cell, so a
large upload does not run to its end first. Imports still mask, since there the range comes with the file's own cells.

The cost is one argument for a DataArray straight from a file whose range does mask cells.

## The rules stay in Python too

`_storage.py` repeats rules of `formats/src/cf/marks.rs`. Calling those through the extension would remove about 75 lines, and need about as many, by estimate, to pass
attributes with their types. The rest follows what xarray has already done to the cells, which the importer knows nothing of. One table in `test_marks.py` holds both to the same results.
