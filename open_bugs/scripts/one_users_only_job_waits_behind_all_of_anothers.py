"""One user's only job waits behind hundreds of another's, while the quarter of each node that is
kept for others stays empty.
Trigger: ann submits 1,500 jobs on single moorings' series, each with a few dozen steps. bo then
submits one job on 8 MiB, at the same node.
Expected: bo's job starts at once, in the room that ann may not use.
Got: it waits for about 50 s, while 1,200 of ann's run, until only about 64 of hers are still
waiting.
With --control bo submits the same job at another node.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from guards_support import call, finish, generate, submit, user
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5)
    ann, bo = user(lab, "ann"), user(lab, "bo")
    generate(lab, "moorings", time=365, station=1500)
    generate(lab, "sst", time=32, lat=256, lon=256)

    def start(station):
        steps = [{"op": "isel", "ranges": {"station": station}}]
        for _ in range(16):
            steps += [
                {"op": "quantile", "q": [0.5]},
                {"op": "isel", "ranges": {"quantile": 0}},
                {"op": "add", "other": {"step": len(steps) - 1}},
            ]
        return submit(lab, "moorings", steps, f"station{station}", ann)[0]

    assert set(ThreadPoolExecutor(16).map(start, range(1500))) == {200}
    anns = lambda: call(lab, "GET", "/v1/status")["jobs_running"]
    before, began = anns(), time.monotonic()
    assert before > 300, "ann's jobs ended too soon"
    code, job = submit(lab, "sst", [{"op": "cumsum", "dim": "time"}], "heat", bo, node=int(CONTROL))
    assert code == 200, job
    place = finish(lab, job, 2)["progress"]["place"]
    job = finish(lab, job, 100)
    took, left = time.monotonic() - began, anns()
    print(
        f"bo's job stood at place {place}, and is {job['state']} after {took:.1f} s, in which ann's jobs went from {before} to {left}"
    )
    return took > 3 and before - left > 200


run(main)
