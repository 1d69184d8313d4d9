"""A long append to a dataset cannot commit while another client makes short ones without a pause.

A writer that loses starts again, and gains no place in a line. In the control the rival has a
dataset of its own.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import xarray as xr
from kit import CONTROL, Cluster, run

RIVALS = 30


def days(count):
    cells = np.random.default_rng().random((count, 4096))
    return xr.Dataset(dict.fromkeys(["sst", "sss"], (("time", "x"), cells)))


def main():
    lab = Cluster(1, "--copies", 1, threads=2)
    client, rival = lab.connect(), lab.connect()
    for name in ["sea", "other"]:
        client.put(name, days(1))
    long = ThreadPoolExecutor().submit(client.put, "sea", days(256), append_dim="time")
    for passed in range(RIVALS):
        if long.done():
            long.result()
            print(f"it ended beside {passed} short appends")
            return False
        rival.put("other" if CONTROL else "sea", days(1), append_dim="time")
    return True


run(main)
