"""A station with other unlisted dates is joined, if they are float32 and differ only after the 256th.

`Sequence::agrees` compares the later ones only by their sum. The control has float64.
"""

import numpy as np
import xarray as xr
from kit import CONTROL, Cluster, run


def takes(lab, built, last_days, *words):
    days = np.array([*range(-256, 0), *last_days], "f8" if CONTROL else "f4")
    xr.Dataset(
        {
            "sst": (("site", "obs"), np.ones((1, len(days)))),
            "built": ("site", [built], {"units": "days since 1950-01-01"}),
            "date": ("obs", days, {"units": "days since 2020-01-01"}),
        }
    ).to_netcdf(path := lab.files / f"{built}.nc")
    return lab.cli("import", path, "sst", "--variable=sst", *words).returncode == 0


def main():
    lab = Cluster(5)
    assert takes(lab, 0, [1, 5, 9])
    return takes(lab, 50, [4, 5, 6], "--append-dim=site")


run(main)
