"""A monthly median over all of eight dimensions is refused once it has over 4,194,304 cells. The
control has fewer.
"""

import numpy as np
import pandas as pd
import xarray as xr
from kit import CONTROL, Cluster, run

import halocline


def main():
    cells = np.random.default_rng(0).random((400, 2, 2, 2, 2, 2, 20, 10 if CONTROL else 20), "f4")
    local = xr.DataArray(cells, {"time": pd.date_range("2000", periods=400)}, ["time", *"abcdeyx"])
    stored = Cluster(5).connect().put("a", local)
    try:
        got = stored.groupby("time.month").median(...).values
    except halocline.Invalid as error:
        print(error)
        return True
    np.testing.assert_allclose(got, local.groupby("time.month").median(...), rtol=1e-6)
    return False


run(main)
