"""An append that loses a race is refused as `gone`, and is not sent again, if the winner then
prunes the name.
Trigger: four writers each append a row with `put`, and then `prune` the name to one version.
There is no fault. It is a race, so they go on for up to 60 s.
Expected: every `put` commits.
Got: `put` raises Gone: 'version N of "log" has expired or been purged', although it named no
version.
With --control they do not prune.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from kit import CONTROL, Cluster, run

import halocline


def main():
    lab, refusals = Cluster(5), []
    lab.connect().put("log", np.zeros((1, 10)), dims=["time", "x"])
    end = time.monotonic() + (20 if CONTROL else 60)

    def write(node):
        client, count = lab.connect([node]), 0
        while time.monotonic() < end and not refusals:
            try:
                client.put("log", np.ones((1, 10)), append_dim="time")
                count += 1
            except halocline.Gone as error:
                refusals.append(error)
            CONTROL or client.prune("log", keep=1)
        return count

    print(sum(ThreadPoolExecutor(4).map(write, range(4))), "appends committed; refused:", refusals)
    return bool(refusals)


run(main)
