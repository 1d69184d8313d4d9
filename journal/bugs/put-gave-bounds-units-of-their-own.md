# `put` gave bounds other units than their times, and stored NaT as a number

**Found by** the testers of clients and of files. Appended bounds were two days early, a climatology's were years off, and means of dates were near -3e18.

**Cause.** Each variable was encoded by itself, as a coordinate is. It took the stored units but not the cluster's reading of them, nor the stored type, and looked for its owner's units only among the attributes. Cells were decoded by xarray's reading too, which differs for zones, and gives the origin for a missing cftime date.

**Fix.** `_dated_cells.py` asks the cluster what the units mean, and spells them so that xarray agrees. Bounds take the units of their encoded owner, or those that are stored. A missing time is NaN.

**Tests.** `test_dated_cells.py`.

**Cost.** Each variable of dates takes two more requests to read. New bounds that were made in memory are float64.
