"""Trigger: one node of seven loses every large packet to and from the others, as with a wrong MTU
on its port. Its heartbeats and pings still pass.
Expected: a smoothing and a mean of 16 MiB take a few seconds, as they do if the node is cut
off.
Got: they take from 20 s to over a minute.
The control drops all of that node's packets.
"""

import time

from engine_support import DIMS, halocline, np, summary
from kit import CONTROL, Cluster, run, sh

BAD, LIMIT = 6, 15


def main():
    lab = Cluster(7, "--brick-bytes", "256KiB")
    cells = np.random.default_rng(0).integers(-500, 500, (128, 128, 128)).astype("f8")
    sst = lab.connect(range(5)).put("sst", cells, dims=DIMS, chunks=(8, 16, 16))
    others = "{ " + ", ".join(lab.host(node) for node in range(BAD)) + " }"
    for ends in (others, lab.host(BAD)), (lab.host(BAD), others):
        rule = "ip saddr {} ip daddr {}".format(*ends)
        sh("nft", f"add rule ip t1 cuts {rule} meta length gt {0 if CONTROL else 4000} drop")
    started = time.monotonic()
    jobs = [sst.smooth(("lat", "lon")).submit("smooth"), sst.mean("time").submit("mean")]
    for job in jobs:
        try:
            job.result(timeout=70)
        except (halocline.JobFailed, halocline.JobTimeout) as error:
            print(error)
        print(f"{job.output} is {job.state} after {time.monotonic() - started:.0f} s")
    is_late = time.monotonic() - started > LIMIT
    print(summary(lab.status()))
    return is_late


run(main)
