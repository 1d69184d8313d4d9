"""A quantile by group is refused by the size of all groups together, although each result has few
cells.
Trigger: `sst.resample(time="MS").median(...)` on two years of 180 by 360 cells. The largest
month has 2,008,800.
Expected: 24 medians. Got: Invalid, "each result would need 47368800 cells at once". The control
takes the first six months.
"""

import numpy as np
from kit import CONTROL, Cluster, run

import halocline


def main():
    sst = (
        Cluster(5)
        .connect()
        .generate("sst", {"time": 182 if CONTROL else 731, "lat": 180, "lon": 360})
    )
    try:
        got = sst.resample(time="MS").median(...).values
    except halocline.HaloclineError as error:
        print("got", repr(error))
        return True
    return not np.allclose(
        got, [np.nanmedian(month) for _, month in sst.compute().resample(time="MS")]
    )


run(main)
