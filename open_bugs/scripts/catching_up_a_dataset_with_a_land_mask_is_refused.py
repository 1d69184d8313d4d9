"""After an append to sea.temp alone, put of the other variables is refused if the Dataset has any
fixed variable.
With --control it has none.
"""

import numpy as np
import pandas as pd
import xarray as xr
from files_support import cluster
from kit import CONTROL, run

import halocline


def main():
    client = cluster().connect()

    def day(number):
        cells = {name: (("time", "x"), np.ones((1, 2))) for name in ("temp", "salt")}
        return xr.Dataset(
            cells | ({} if CONTROL else {"mask": ("x", [0, 1])}),
            {"time": [pd.Timestamp(2020, 1, number)]},
        )

    client.put("sea", day(1))
    client.put("sea.temp", day(2).temp, append_dim="time")
    try:
        print(client.put("sea", day(2).drop_vars("temp"), append_dim="time").salt.shape)
    except halocline.Invalid as error:
        print("refused:", error)
        return True
    return False


run(main)
