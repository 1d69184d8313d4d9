"""Two long reductions of one user hold all of each node's memory for inputs, so other users' short
jobs stand still.
Trigger: ann runs two maxima over a long dimension. bo then runs a cumsum of 50 MiB, which alone
takes a quarter of a second.
Expected: bo's job gets sixteen times their share, and commits in a second or two.
Got: it is not in the queue, but finishes no brick for as long as it is watched, and commits at
once when ann's are cancelled.
With --control ann runs one such job of twice the length, which keeps the cores as busy.
"""

import time

from guards_support import Watch, call, finish, generate, submit, user
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5)
    ann, bo, watch = user(lab, "ann"), user(lab, "bo"), Watch(lab)
    generate(lab, "temp", time=365, depth=1, lat=360, lon=720)
    generate(lab, "sst", time=200, lat=256, lon=256)
    longs = []
    for nth, size in enumerate([4000] if CONTROL else [2000, 2001]):
        # Repeating the cells makes a long column without a large array.
        code, job = submit(
            lab,
            "temp",
            [
                {"op": "expand_dims", "dim": "member", "size": size},
                {"op": "max", "dims": ["member"]},
            ],
            f"anns{nth}",
            ann,
        )
        assert code == 200, job
        longs.append(job)
    time.sleep(3)
    start = time.monotonic()
    code, job = submit(lab, "sst", [{"op": "cumsum", "dim": "time"}], "heat", bo, node=1)
    assert code == 200, job
    job = finish(lab, job, 30)
    took = time.monotonic() - start
    print(
        f"after {took:.1f} s bo's job is {job['state']}, with {job['progress']}; the nodes' peaks in MiB: {watch.peaks}"
    )
    assert not watch.killed
    for long in longs:
        assert call(lab, "POST", f"/v1/jobs/{long['id']}/cancel")["state"] == "cancelled", (
            "ann's job ended too soon"
        )
    start = time.monotonic()
    print(
        f"once ann's are cancelled it is {finish(lab, job, 30)['state']} within {time.monotonic() - start:.1f} s"
    )
    return took > 15


run(main)
