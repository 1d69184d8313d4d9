"""(gain * ctd).submit("ctd") drops the key that (ctd * gain) keeps, so a repeated append stores
casts twice.
With --control the operands are swapped.
"""

import numpy as np
import xarray as xr
from files_support import cluster
from kit import CONTROL, run

import halocline


def main():
    client = cluster().connect()

    def casts(*ids):
        return xr.DataArray(np.ones((len(ids), 2)), {"cast": ("obs", list(ids))}, ["obs", "z"])

    client.put("ctd", casts(1, 2), key=["cast"])
    ctd = client.put("ctd", casts(3, 4), append_dim="obs")
    gain = client.put("gain", xr.DataArray([1.0, 1.1], dims="z"))
    print(
        "key:", (ctd * gain if CONTROL else gain * ctd).submit("ctd", overwrite=True).result().key
    )
    try:
        client.put("ctd", casts(3, 4), append_dim="obs")
    except halocline.Invalid as error:
        print("refused:", error)
    print("casts:", client["ctd"].cast.values)
    return client["ctd"].shape[0] != 4


run(main)
