//! NetCDF and Zarr, in and out.
