# Masking what xarray leaves

Release 0.1.0 decoded as xarray does, and was tested only against xarray. So it shared xarray's gaps: it summed NetCDF's
default fills and ignored valid ranges. It also copied a behaviour that xarray has since mended, and compared float32 cells with a float64
`missing_value` in float64. netCDF4 is no oracle either: it ignores an attribute that it cannot cast exactly, and applies a
range in unpacked units to packed numbers. `python/tests/test_marks.py` therefore states each right answer, and notes which library agrees.

## Two kinds of mark

A fill that the file names is certain. A range, the default fill of packed integers, and a Zarr v2 `fill_value` of 0 are presumptions.
`ctorca.nc` has a `valid_min` of 1e20 above a `valid_max` of -1e20, which taken at its word masks every cell. Presumptions are applied,
counted, and turned off by one flag. Bytes get no default fill, as NetCDF's guide says, although netCDF4 gives them one.
Plain integers get none so that they keep their type. That reason lapses once a `missing_value` or a range makes them floats, so those get one.

## Counting each cell once

| Option | Why not |
|---|---|
| Count in the decoder | Blocks overlap, and are read again when they fall off the shelf |
| Count while headers are read | It reads every file with a range twice |
| Remember a count for each region that is decoded | Regions overlap without being equal |

The decoder gives such cells a NaN with its own payload, which survives the shelf and a widening to float64. The last reader,
whose regions are disjoint, counts those and makes them ordinary NaNs. It looks only once some file has had one. None of the
options was timed.

## Integers with a range

They become floats, as they do with a fill. Deciding by the data would give the files of one archive different types. But 0.1.0
stored such archives as integers, and they must go on growing, so a write to an array of integers keeps the type and fails only
on a cell outside the range.

## Ranges are dropped, not unpacked

Unpacking a range is easy at import. But an array that 0.1.0 stored does not say whether its range was packed, nor whether its `actual_range`
came from the first of many files. One rule serves old and new: a valid range is encoding and is never shown, and files that we write carry no range.

## Python has the rules again

`put` gets cells that xarray has already unpacked, with the range still in packed units, so the Rust decoder has nothing to work on.
Python unpacks the limits with the same roundings and compares values. Packing the cells again was rejected, since float32 can merge neighbouring integers.
One table of cases holds both implementations.

## numcodecs' filters

`zarrs` treats FixedScaleOffset as a codec on arrays, in float32, and runs all such codecs before those on bytes, whatever their listed order.
numcodecs' filters only view bytes as a type, so ours are codecs on bytes, and v3 metadata is rewritten to put them after `bytes`.
Of 80 combinations of filters and layout, 0.1.0 refused or misread 65.
