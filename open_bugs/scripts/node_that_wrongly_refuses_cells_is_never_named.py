"""docs/guarantees.md: a node that miscalculates "is outvoted, named and set aside, and counts as
one of the two."
Trigger: one node of seven rounds wrongly, so that on it alone a cell does not fit uint8.
Expected: the job commits the right cells, and `status` names the node.
Got: the cells are right, but through five jobs nobody is named, and `status` says healthy.
The control stores uint16, so that the node's wrong cell is a vote and not a refusal.
"""

import numpy as np
from kit import ALWAYS, CONTROL, Cluster, run, until


def main():
    lab = Cluster(7, "--brick-bytes", "64KiB")
    cells = np.random.default_rng(0).uniform(0, 3000, (64, 64, 64)).clip(0, 2550)
    sst = lab.connect(range(6)).put("sst", cells, dims=("time", "y", "x"), chunks=(8, 16, 16))
    lab.fault(6, round_ppm=ALWAYS)
    for _ in range(5):
        job = (
            np.ceil(sst * 0.1).astype("uint16" if CONTROL else "uint8").submit("bytes", reuse=False)
        )
        assert np.array_equal(job.result(timeout=60).read(), np.ceil(cells * 0.1))
    named = until(lambda: [it["url"] for it in lab.status()["nodes"] if it["suspicion"]], 5)
    print("suspects:", named, "healthy:", lab.status()["healthy"])
    return not named


run(main)
