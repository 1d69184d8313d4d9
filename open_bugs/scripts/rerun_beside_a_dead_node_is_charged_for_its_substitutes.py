"""A nightly rerun that fits its quota fails as `full` while
one node is down.
Trigger: ann has used 95% of her quota. A day is appended, one node of five dies, and she runs
her cumsum again, which adds 4%.
Got: the substitutes compute the dead node's whole share, which counts as `brick_bytes_written`:
"job writes more than expected". The disks do 15 MB/s, so that the job lasts for some checks.
With --control no node dies.
"""

import time

import numpy as np
from kit import CONTROL, Cluster, run

import halocline


def main():
    lab = Cluster(5, "--dead-after", "1h", size="300m")
    admin = lab.connect([0, 1, 2])
    ann = lab.connect([0, 1, 2], token=admin.create_token("ann"))
    cells, dims = np.random.default_rng(0).random((400, 128, 256), "f4"), ["time", "lat", "lon"]
    admin.put("sst", cells[:-2], dims=dims, chunks={"time": 8, "lat": 64, "lon": 64})
    admin.put("sst", cells[-2:-1], dims=dims, append_dim="time")
    ann["sst"].cumsum("time").submit("heat").result(timeout=100)
    admin.set_quota("ann", int(lab.http(0, "GET", "/v1/arrays/heat")[1]["stored_bytes"] * 1.05))
    admin.put("sst", cells[-1:], dims=dims, append_dim="time")
    if not CONTROL:
        lab.kill(4)
    time.sleep(4)
    for node in range(5):
        lab.fault(node, bytes_per_s=15_000_000)
    try:
        ann["sst"].cumsum("time").submit("heat").result(timeout=100)
    except halocline.JobFailed as error:
        print(error)
        assert "quota" in str(error)
        return True
    return False


run(main)
