"""docs/datasets.md: an append "is refused ... if it would put the variables out of step", and
"Writers take turns: one that another gets ahead of starts again."
Trigger: while a dataset's append is at work on its first variable, another client appends a
step to the array `sea.temp` alone, as the manual allows. There is no fault.
Expected: the dataset's append is refused, as it is if the other append comes a moment sooner.
Got: it commits, and its steps lie at other rows in `temp` than in `salt`.
The control makes the single append just before the dataset's.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import xarray as xr
from kit import CONTROL, Cluster, run

import halocline

DIMS = "time", "y", "x"
NAMES = "salt", "u", "v", "w", "oxygen", "temp"


def steps(day, count):
    return xr.Dataset({name: (DIMS, np.full((count, 256, 256), float(day))) for name in NAMES})


def main():
    lab = Cluster(5)
    client, other = lab.connect(), lab.connect()
    client.put("sea", steps(1, 1))
    single = lambda: other.put("sea.temp", steps(2, 1).temp, append_dim="time")
    jobs = lambda: len(lab.http(0, "GET", "/v1/jobs")[1])
    if CONTROL:
        single()
    before = jobs()
    whole = ThreadPoolExecutor().submit(client.put, "sea", steps(3, 4), append_dim="time")
    while not CONTROL and jobs() == before and not whole.done():
        pass
    if not CONTROL:
        assert single().version == 2, "the dataset's append ended first"
    try:
        whole.result()
    except halocline.HaloclineError as error:
        print("refused:", error)
        return False
    days = {name: array.read()[:, 0, 0].tolist() for name, array in client.dataset("sea").items()}
    print("committed; the day in each row:", days["salt"], days["temp"])
    return days["salt"].index(3) != days["temp"].index(3)


run(main)
