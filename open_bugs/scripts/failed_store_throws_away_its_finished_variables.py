"""One variable of a `store` fails, and the repeat computes the finished ones again.

In the control the first `store` succeeds.
"""

import json
import time

import numpy as np
from kit import CONTROL, Cluster, run

import halocline


def main():
    lab = Cluster(5)
    client = lab.connect()
    sst = client.put("sst", np.random.rand(64, 128, 128), dims=["t", "y", "x"], chunks=(8, 64, 64))
    stale = client.put("out.z", np.ones(3), dims=["z"])
    if not CONTROL:
        client.put("out.z", np.zeros(3), dims=["z"], overwrite=True)
    store = lambda z: halocline.Dataset({"heat": sst.cumsum("t"), "z": z + 1}).store(
        "out", overwrite=True
    )
    try:
        store(stale)
        assert CONTROL
    except halocline.HaloclineError as cause:
        print(cause)
    time.sleep(3)
    store(client["out.z"])
    jobs = json.loads(lab.cli("jobs", "--json").stdout)
    job = next(
        it
        for it in (jobs if isinstance(jobs, list) else jobs["jobs"])
        if it["output"] == "out.heat"
    )
    print("reused", job["stats"]["chunks_reused"], "of 32 chunks")
    return job["stats"]["chunks_reused"] < 32


run(main)
