# `Dataset.map` and `compute` gave wrong values, and `overwrite="no"` overwrote

**Found by** the testers of files and of clients. Scalars stayed in kelvin, bounds were converted as data, and depths in centimetres were labelled as metres.

**Cause.** `map` carried scalars over, and knew bounds only by a coordinate that a selection might have dropped. xarray merges labels without their units. `Dataset` did not check its arguments.

**Fix.** `map` leaves scalars out and says so, since a plan cannot hold them. Bounds go with their coordinate. Labels whose units are spelt differently are refused. `Dataset` checks arguments as a plan does.

**Tests.** The last three of `test_odd_datasets.py`.

**Cost.** None.
