"""Dask on Zarr, doing the jobs that `halocline bench` times."""
