"""With v(station, obs), stations whose unlisted dates along obs are a month later are appended
beside the stored ones.

In the control the variable is v(obs, station), and the append is refused.
"""

import numpy as np
import pandas as pd
import xarray as xr
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5)
    for nth, month in enumerate(["2020-01", "2020-02"]):
        file = xr.Dataset(
            {
                "v": (("station", "obs"), np.full((2, 4), float(nth))),
                "date": ("obs", pd.date_range(month, periods=4)),
                "start_date": ("station", pd.date_range(f"201{nth}", periods=2)),
            }
        )
        (file.transpose("obs", ...) if CONTROL else file).to_netcdf(lab.files / f"{nth}.nc")
    load = lambda nth, *words: lab.cli(
        "import", lab.files / f"{nth}.nc", "a", "--variable", "v", *words
    )
    assert load(0).returncode == 0
    print(
        (answer := load(1, "--append-dim", "station")).stderr
        or "February's cells now lie beside January's"
    )
    return answer.returncode == 0


run(main)
