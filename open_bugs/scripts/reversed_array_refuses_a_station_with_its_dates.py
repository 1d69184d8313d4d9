"""An array that is reversed in place refuses a new station whose unlisted dates are reversed too.

The job keeps the record of the dates in their old order, so one in that order is taken instead.
The control reverses neither.
"""

import numpy as np
import xarray as xr
from kit import CONTROL, Cluster, run


def load(lab, built, days, *words):
    xr.Dataset(
        {
            "sst": (("site", "obs"), [days]),
            "built": ("site", [built], {"units": "days since 1950-01-01"}),
            "date": ("obs", days, {"units": "days since 2020-01-01"}),
        }
    ).to_netcdf(path := lab.files / f"{built}.nc")
    return lab.cli("import", path, "sst", "--variable=sst", *words)


def main():
    lab = Cluster(5)
    days, order = np.array([1.0, 2.0, 3.0]), slice(None, None, 1 if CONTROL else -1)
    load(lab, 0, days).check_returncode()
    (lab.connect()["sst"].isel(obs=order) + 0).submit("sst", overwrite=True).result()
    done = load(lab, 50, days[order], "--append-dim=site")
    print(done.stderr)
    assert done.returncode == 0 or "other dates" in done.stderr
    return done.returncode != 0


run(main)
