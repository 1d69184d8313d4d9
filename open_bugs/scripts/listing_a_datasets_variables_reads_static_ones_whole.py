"""POST /v1/contents reads each static variable whole, several times over, in memory that no budget
counts.
Trigger: two days of a model's output, as NetCDF-4 files that each also hold the cells'
thickness, which has no time (50 x 600 x 1,080 float64). Three analysts ask one node at the same
time for the files' variables, which is the first call of `import_dataset`.
Expected: with the default of 512 MiB, the node does not pass 512 + 250 MiB.
Got: it takes about 1.5 GiB.
With --control the thickness has a time dimension, so it is as large but is not compared.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import xarray as xr
from guards_support import Watch, user
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5, "--memory", "512MiB")
    thickness = xr.DataArray(np.ones((50, 600, 1080)), dims=["depth", "y", "x"])
    for day in range(2):
        data = xr.Dataset(
            {"temp": (["time", "depth", "j", "i"], np.ones((1, 50, 4, 4), "f4"))},
            {"time": ("time", [day], {"units": "days since 2000-01-01"})},
        )
        data["salt"] = data.temp
        data["e3t"] = thickness.expand_dims("time") if CONTROL else thickness
        chunks = (1,) * (data.e3t.ndim - 2) + (600, 1080)
        data.to_netcdf(
            lab.files / f"day{day}.nc",
            encoding={"e3t": {"zlib": True, "complevel": 1, "chunksizes": chunks}},
        )
    watch, tokens = Watch(lab), [user(lab, f"analyst{nth}") for nth in range(3)]
    ask = lambda token: lab.http(
        0,
        "POST",
        "/v1/contents",
        {"sources": [f"file://{lab.files}/day*.nc"]},
        token=token,
        timeout=60,
    )
    code, answer = ask(tokens[0])
    assert code == 200, answer
    print(f"after one call alone, the nodes' peaks in MiB: {watch.peaks}")
    statuses = [code for code, _ in ThreadPoolExecutor(3).map(ask, tokens)]
    print(
        f"three at once get {statuses}; the nodes' peaks in MiB: {watch.peaks}; killed at 2 GB: {sorted(watch.killed)}"
    )
    return max(watch.peaks) > 512 + 250


run(main)
