# Attributes and coordinates from files escaped the limits

**Found** by a reviewer, from reading.

**How it showed.** The nodes imported a variable with 4.2 million values in its attributes, where a request may have 262,144. A series with 136 MiB of
coordinates was refused only once they had all been gathered and joined.

**Cause.** Values were counted only in requests, and labels were measured only when they were stored.

**Fix.** A variable's attributes, with its coordinates', are held to the same limit. NetCDF's lists are converted no further than shows that, so the file's
other variables still import. The values in Zarr's metadata are counted before they are parsed. A series' coordinates are counted as each header is read, and
as each answer arrives, and it is refused at 128 MiB. That leaves room for the grids that may yet be left out.

**Tests.** `test_large_labels.py`.

**Cost.** Headers are decompressed once more. A file with more values than the limit, which the nodes used to import, is refused. The limit is for each
variable, so a NetCDF header with many such variables still takes many times its size.
