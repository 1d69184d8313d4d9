"""A reduction asks for all the pieces of one long chunk at once, so nodes pass 2 GB.

With --control the new dimension has 2^20 cells, and not 2^32.
"""

from guards_support import Watch, finish, generate, submit, user
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5, "--memory", "512MiB")
    generate(lab, "sst", time=10, lat=10, lon=10)
    steps = [
        {"op": "expand_dims", "dim": "member", "size": 1 << (20 if CONTROL else 32)},
        {"op": "max", "dims": ["member"]},
    ]
    watch = Watch(lab)
    code, job = submit(lab, "sst", steps, "result", user(lab, "ann"))
    assert code == 200 or (code == 400 and not CONTROL), job
    outcome = finish(lab, job, 45)["state"] if code == 200 else job
    print(f"the job: {outcome}; the nodes' peaks in MiB: {watch.peaks}")
    return max(watch.peaks) > 512 + 250


run(main)
