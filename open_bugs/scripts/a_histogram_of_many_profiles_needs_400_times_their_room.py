"""`bins` stores all the bins for each short row, if the rows together are just past the limit of a
line.
Trigger: a histogram of 100 by 100 bins, such as a T-S diagram, of 180,000 profiles with 96
levels (66 MiB). The disks have room for 3.3 GiB.
Expected: it commits its 78 KiB.
Got: its first stage would write 27 GiB before compression, so it is refused as `full`.
With --control there are 170,000 profiles, which fit in one line.
"""

from guards_support import Watch, call, finish, generate, submit, user
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5)
    Watch(lab)
    generate(lab, "argo", profile=170_000 if CONTROL else 180_000, level=96)
    keys = [
        {"of": {"step": nth}, "dim": dim, "edges": [270 + 0.3 * i for i in range(101)]}
        for nth, dim in enumerate("TS")
    ]
    steps = [
        {"op": "open", "source": "argo"},
        {"op": "add", "other": 1},
        {"op": "bins", "fold": "count", "keys": keys},
    ]
    stages = call(lab, "POST", "/v1/plan", {"source": "argo", "steps": steps})["stages"]
    print(f"the MiB that each stage writes: {[stage['bytes_written'] >> 20 for stage in stages]}")
    code, job = submit(lab, "argo", steps, "diagram", user(lab, "ann"))
    assert code in (200, 507), job
    outcome = finish(lab, job)["state"] if code == 200 else job["message"][:100]
    print(f"the job: {code} {outcome}")
    return outcome != "committed"


run(main)
