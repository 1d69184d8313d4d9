"""A new variable that is computed from an earlier version of a sibling cannot be stored in its
dataset.

Nothing races, and no write would be undone: sea.temp is stored from its current version. The
control names the current one.
"""

import numpy as np
import pandas as pd
import xarray as xr
from kit import CONTROL, Cluster, run

import halocline


def days(start, end):
    cells = np.arange(start, end)[:, None] + np.zeros(3)
    return xr.Dataset(
        {"temp": (("time", "x"), cells)}, {"time": pd.date_range("2000-01-01", periods=end)[start:]}
    )


def main():
    client = Cluster(5).connect()
    client.put("sea", days(0, 3))
    client.put("sea", days(3, 5), append_dim="time")
    baseline = client["sea.temp@2" if CONTROL else "sea.temp@1"].mean("time")
    try:
        client.dataset("sea").assign(baseline=baseline).store("sea", overwrite=True)
    except halocline.HaloclineError as error:
        print(error)
        return True
    stored = client.dataset("sea").compute()
    assert stored.temp.equals(days(0, 5).temp)
    assert (stored.baseline == (2 if CONTROL else 1)).all()
    return False


run(main)
