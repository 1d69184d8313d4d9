"""Four passes of the 5-point mean, written with `roll` as is usual in xarray, are refused as over
1,024 operations.
Trigger: four times `x = (x + x.roll(lon=1) + x.roll(lon=-1) + x.roll(lat=1) + x.roll(lat=-1)) /
5`.
Expected: xarray's cells. Got: Invalid, "the plan is past the limit of 1024 operations". The
control makes three passes.
"""

import numpy as np
import xarray as xr
from kit import CONTROL, Cluster, run

import halocline


def smoothed(x):
    for _ in range(3 if CONTROL else 4):
        x = (x + x.roll(lon=1) + x.roll(lon=-1) + x.roll(lat=1) + x.roll(lat=-1)) / 5
    return x


def main():
    local = xr.DataArray(np.random.default_rng(0).normal(size=(18, 36)), dims=["lat", "lon"])
    sst = Cluster(5).connect().put("sst", local)
    try:
        return not np.array_equal(smoothed(sst).values, smoothed(local).values)
    except halocline.HaloclineError as error:
        print("got", repr(error))
        return True


run(main)
