"""A sum of `sin(sst * k)` over 8,192 values of `k` takes nodes past 600 MiB with --memory 128MiB.

With --control `k` has 64 values.
"""

import numpy as np
from kit import CONTROL, Cluster, run, until

import halocline


def main():
    lab = Cluster(5, "--memory", "128MiB")
    client = lab.connect()
    sst = client.put(
        "sst",
        np.random.default_rng(0).random((64, 96, 96)),
        dims=["time", "y", "x"],
        chunks=[8, 16, 16],
    )
    k = client.put("k", np.arange(64.0 if CONTROL else 8192.0), dims=["k"], chunks=[16])
    try:
        job = np.sin(sst * k).sum("k").submit("waves")
    except halocline.Invalid as refusal:
        print(refusal)
        return False
    peaks = lambda: [lab.peak_mib(node) for node in lab.processes]
    has_ended = lambda: (
        (it := lab.http(0, "GET", f"/v1/jobs/{job.id}", timeout=2))[0] == 200
        and it[1]["state"] != "running"
    )
    until(lambda: max(peaks()) > 600 or has_ended(), 90)
    print("peak MiB:", peaks())
    return max(peaks()) > 600


run(main)
