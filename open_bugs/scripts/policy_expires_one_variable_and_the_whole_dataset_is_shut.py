"""docs/space.md: "Imported, uploaded and generated arrays expire only if their user asks", and "An
exempt array stays exempt when a job reads it and replaces it."
Trigger: under a default ttl, a user adds a derived variable to an uploaded dataset, and stores
it over itself. Or with --rename, gives one of its variables another name.
Expected: the dataset stays, as it does if it is stored over itself under the same names.
Got: the new name expires. The record stays, so the dataset can be neither opened, exported nor
appended to.
The control keeps the names.
"""

import sys
import time

import numpy as np
import xarray as xr
from kit import CONTROL, Cluster, run

import halocline


def main():
    lab = Cluster(5)
    assert lab.cli("policy", "--default-ttl", "3s").returncode == 0
    client = lab.connect(token=lab.http(0, "POST", "/v1/tokens", {"user": "ann"})[1]["token"])
    sea = client.put(
        "sea", xr.Dataset({it: (("time", "y", "x"), np.ones((2, 8, 8))) for it in ("temp", "salt")})
    )
    if CONTROL:
        new = sea.assign(temp=sea.temp + sea.salt)
    elif "--rename" in sys.argv:
        new = halocline.Dataset({"theta": sea.temp, "salt": sea.salt})
    else:
        new = sea.assign(sigma=sea.temp + sea.salt)
    new.store("sea", overwrite=True)
    time.sleep(10)
    print("export:", lab.cli("export", "sea", lab.files / "sea.nc").stderr)
    try:
        return list(client.dataset("sea")) != list(new)
    except halocline.NotFound as error:
        print("open:", error)
        return True


run(main)
