"""The work of a job that failed on its quota is dropped once another of its user's jobs ends.

So the try after the quota is raised reuses nothing. The control leaves out the other job.
"""

import time

import numpy as np
import xarray as xr
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5)
    admin = lab.connect()
    token = admin.create_token("ann")
    admin.set_quota("ann", 600 << 10)
    cells = np.random.default_rng(0).random((8, 128, 128))
    xr.Dataset({"v": (("t", "y", "x"), cells)}).to_zarr(
        lab.files / "a.zarr", encoding={"v": {"chunks": (8, 64, 64)}}, consolidated=False
    )
    load = "import", f"file://{lab.files}/a.zarr/v", "big"
    assert "quota" in lab.cli(*load, token=token).stderr
    if not CONTROL:
        lab.connect(token=token).put("small", np.ones(2), dims=["x"])
    time.sleep(10)  # The nodes delete what is no longer kept.
    admin.set_quota("ann", 100 << 20)
    lab.cli(*load, token=token).check_returncode()
    last = max(job["id"] for job in lab.http(0, "GET", "/v1/jobs")[1])
    print(linked := lab.http(0, "GET", f"/v1/jobs/{last}")[1]["stats"]["brick_bytes_linked"])
    return linked == 0


run(main)
