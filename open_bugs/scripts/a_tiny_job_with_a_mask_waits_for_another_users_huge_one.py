"""One long job of one user takes all of the queue for plans with operands, and everybody else's
tiny jobs wait for its end.
Trigger: ann runs ONE long job whose plan carries nearly 4 MiB, here the positions for a
derivative along 500,000 steps. Then bo multiplies a map of 0.5 MiB by a mask that comes with
his plan, as `sst * xr.DataArray(...)` does.
Expected: bo's job commits in a moment.
Got: it stands first in the queue for as long as ann's job runs, and commits at once when that
is cancelled.
With --control ann's job takes a difference in place of the derivative. It is as long, but its
plan carries nothing.
"""

import base64
import time

import numpy as np
from guards_support import call, finish, generate, submit, user
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5)
    ann, bo = user(lab, "ann"), user(lab, "bo")
    generate(lab, "moorings", time=500_000, station=16)
    generate(lab, "map", lat=360, lon=360)
    slope = {"op": "diff", "dim": "time"} if CONTROL else {"op": "differentiate", "coord": "time"}
    # Repeating the cells makes the job long without a large array.
    steps = [
        slope,
        {"op": "expand_dims", "dim": "member", "size": 1000},
        {"op": "apply", "function": "sin"},
        {"op": "max"},
    ]
    code, long = submit(lab, "moorings", steps, "anns", ann)
    assert code == 200, long
    time.sleep(2)

    mask = base64.b64encode(np.ones((360, 360), "<f4").tobytes()).decode()
    steps = [
        {
            "op": "values",
            "dims": ["lat", "lon"],
            "shape": [360, 360],
            "dtype": "float32",
            "data": mask,
        },
        {"op": "open", "source": "map"},
        {"op": "multiply", "other": {"step": 0}},
    ]
    start = time.monotonic()
    code, tiny = submit(lab, "map", steps, "bos", bo, node=1)
    assert code == 200, tiny
    tiny = finish(lab, tiny, 20)
    print(
        f"after {time.monotonic() - start:.1f} s bo's job is {tiny['state']}, at place {tiny['progress']['place']} in the queue"
    )
    assert call(lab, "POST", f"/v1/jobs/{long['id']}/cancel")["state"] == "cancelled", (
        "ann's job ended too soon"
    )
    after = finish(lab, tiny, 30)
    print(
        f"once ann's is cancelled it is {after['state']}, with these seconds: {after['stats']['seconds']}"
    )
    assert after["state"] == "committed"
    return tiny["state"] == "running"


run(main)
