"""One `take` of points along a track stops the nodes from answering anybody, and the catalog loses
its leader.
Trigger: ann takes 100,000 points along a satellite's track from a daily quarter-degree array of
40 years. The request is 1.3 MB, and within every limit. There is no fault. (The array is all
zeros, so that it is small on disk.)
Expected: every node answers /v1/health at once, and bo's job on 1,000 cells takes a moment, as
it does beside any other job.
Got: nodes answer nothing for many seconds at a time, bo waits as long, and the leader changes.
Without --sel ann interpolates to a quarter of those points instead.
With --control ann takes the mean of the whole array, which reads far more.
"""

import sys
import threading
import time

from guards_support import finish, generate, rid, submit, user
from kit import CONTROL, Cluster, run

DAYS, POINTS = 14600, 100_000


def main():
    lab = Cluster(5)
    ann, bo = user(lab, "ann"), user(lab, "bo")
    generate(lab, "tiny", time=10, lat=10, lon=10)
    generate(lab, "map", lat=720, lon=1440)
    for source, steps, output in [
        (
            "map",
            [
                {"op": "isnull"},
                {"op": "astype", "dtype": "float32"},
                {"op": "multiply", "other": 0},
            ],
            "zeros",
        ),
        ("zeros", [{"op": "expand_dims", "dim": "time", "size": DAYS}], "sst"),
    ]:
        assert finish(lab, submit(lab, source, steps, output)[1], 70)["state"] == "committed"

    worst, done = {}, threading.Event()

    def repeat(name, *call, **options):
        while not done.is_set():
            start = time.monotonic()
            body = {"request_id": rid(), "source": "tiny", "steps": [{"op": "add", "other": start}]}
            lab.http(*call, body if name == "bo's job" else None, timeout=60, **options)
            worst[name] = max(worst.get(name, 0), round(time.monotonic() - start, 1))
            time.sleep(0.2)

    threads = [
        threading.Thread(target=repeat, args=(f"health of node {n}", n, "GET", "/v1/health"))
        for n in range(5)
    ]
    threads.append(
        threading.Thread(
            target=repeat, args=("bo's job", 1, "POST", "/v1/jobs?wait=60"), kwargs={"token": bo}
        )
    )
    [thread.start() for thread in threads]
    elections = lambda: sum(lab.log(node).count("leading the catalog") for node in range(5))
    before, track = elections(), range(POINTS)
    indices = {
        "time": [i * DAYS // POINTS for i in track],
        "lat": [i * 7 // 10 % 720 for i in track],
        "lon": [i * 13 // 11 % 1440 for i in track],
    }
    steps = [{"op": "take", "indices": indices, "points": "obs"}]
    if "--sel" not in sys.argv:
        coords = [
            {"name": dim, "dims": ["obs"], "dtype": "float64", "data": [i + 0.5 for i in at[::4]]}
            for dim, at in indices.items()
        ]
        steps = [{"op": "drop_vars", "names": ["lat", "lon"]}, {"op": "interp", "coords": coords}]
    code, job = submit(lab, "sst", [{"op": "mean"}] if CONTROL else steps, "along-track", ann)
    assert code == 200, job
    job = finish(lab, job, 25 if CONTROL else 60)
    done.set()
    [thread.join() for thread in threads]
    print(
        f"ann's job is {job['state']}; {elections() - before} new leaders; the longest waits in seconds: {worst}"
    )
    return max(worst.values()) > 2


run(main)
