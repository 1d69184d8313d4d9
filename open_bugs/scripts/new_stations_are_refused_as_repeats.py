"""New stations cannot be appended if their unlisted dates of deployment fall between those of the
stored ones.

No date occurs twice. In the control they were deployed later than all the others.
"""

import numpy as np
import pandas as pd
import xarray as xr
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5)
    for nth, years in enumerate(
        [["2010", "2015"], ["2016", "2017"] if CONTROL else ["2012", "2013"]]
    ):
        xr.Dataset(
            {
                "v": (("obs", "station"), np.full((4, 2), float(nth))),
                "date": ("obs", pd.date_range("2020", periods=4)),
                "start_date": ("station", pd.to_datetime(years)),
            }
        ).to_netcdf(lab.files / f"{nth}.nc")
    load = lambda nth, *words: lab.cli(
        "import", lab.files / f"{nth}.nc", "a", "--variable", "v", *words
    )
    assert load(0).returncode == 0
    if not (first := load(1, "--append-dim", "station")).returncode:
        return False
    print(first.stderr)
    for words in ["--key", "start_date"], ["--assume-same"], ["--key", "none"]:
        print(
            *words,
            "->",
            (answer := load(1, "--append-dim", "station", *words)).stderr.strip() or "taken",
        )
        if not answer.returncode:
            break
    return True


run(main)
