# The client refused sound calls, or failed without a cause

**Found.** By the files' tester: `rolling(dim=...)`, `zarr_url("7d")`, durations as windows, `to_xarray(chunks={}).to_zarr(...)`, and a wheel that
installed where it could not load.

**Cause.** `dim` was positional only, a URL's life was only a number, a time that Dask held had units but no type, and the wheel's tag named no glibc.

**Fix.** The first two work, durations are refused by name, such times carry a type, and the wheel is tagged with the glibc that built it.

**Test.** `test_inputs.py`. The clean install in `.ci/run` builds the wheel.

**Cost.** Building needs the `wheel` package.
