"""A file whose steps are dated only in text (02.01.2020) is appended twice if its stations have
dates too.

The control leaves out the stations' dates.
"""

import numpy as np
import pandas as pd
import xarray as xr
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5)
    for name, night in (0, 0), (1, 1), ("again", 1):
        days = pd.date_range("2020-01-01", periods=4)[2 * night :][:2]
        file = xr.Dataset(
            {
                "v": (("obs", "station"), days.day.values[:, None] + np.zeros(3)),
                "date": ("obs", np.array(days.strftime("%d.%m.%Y"), object)),
            }
        )
        if not CONTROL:
            file["start_date"] = "station", pd.date_range("2010-01-01", periods=3)
        file.to_netcdf(lab.files / f"{name}.nc")
    load = lambda night, *words: lab.cli(
        "import", lab.files / f"{night}.nc", "a", "--variable", "v", *words
    )
    assert load(0).returncode == 0
    assert load(1, "--append-dim", "obs").returncode == 0
    print("the same days, sent again:", load("again", "--append-dim", "obs").stderr or "taken")
    days = lab.connect()["a"].to_xarray().values[:, 0].tolist()
    print("days stored:", days)
    return days != [1, 2, 3, 4]


run(main)
