"""A fit, a quantile or an `idxmax` of every tenth row and column is refused, although each step
runs by itself.
Trigger: `sst.thin(lat=10, lon=10).polyfit("time", 1)` on 15 years of days at one degree. The
thinned array has 14 MiB.
Expected: the trends. Got: Invalid, "an operand's cells are too scattered: each brick would
fetch 1447 MiB".
The control stores the thinned array first.
"""

import numpy as np
from kit import CONTROL, Cluster, run

import halocline


def trend(array, name):
    return array.polyfit("time", 1).polyfit_coefficients.submit(name).result(timeout=120).read()


def main():
    client = Cluster(5).connect()
    sst = client.generate("sst", {"time": 5479, "lat": 180, "lon": 360}, chunks={"time": 1})
    thinned = sst.thin(lat=10, lon=10)
    stored = thinned.submit("thinned").result(timeout=120)
    expected = trend(stored, "in_two_jobs")
    try:
        got = trend(stored if CONTROL else thinned, "trend")
    except halocline.HaloclineError as error:
        print("got", repr(error))
        return True
    return not np.array_equal(got, expected, equal_nan=True)


run(main)
