"""docs/space.md: "Once there is room, `resubmit` reuses the bricks that it finished." The brief:
"a resubmitted job reuses the phases that already finished."
Trigger: a job of 12.8 MiB, whose user has 14.5 MiB of quota free, fails twice because disks are
full. Room is then made.
Expected: the third try commits, as in 0.4.0.
Got: it is refused on the quota, as needing 16 MiB or more. That is the sum of what both tries
wrote, and the second wrote again what the full disks had dropped of the first.
In the control the job fails only once.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from kit import CONTROL, Cluster, run

import halocline


def is_refused(lab):
    admin = lab.connect()
    ann = lab.connect(token=admin.create_token("ann"))
    admin.set_quota("ann", "14.5MiB")
    admin.put(
        "sst",
        np.random.default_rng(0).random((32, 256, 256)),
        dims=["time", "y", "x"],
        chunks=[8, 64, 64],
    )
    roomy = min(lab.processes, key=lambda node: len(list(lab.folder(node).glob("shards/1.*"))))
    ballast = [lab.mount(node) / "ballast" for node in lab.processes if node != roomy]
    for path in ballast:
        disk = os.statvfs(path.parent)
        path.write_bytes(bytes(disk.f_bavail * disk.f_frsize - (5 << 20)))

    def attempt():
        try:
            ann["sst"].cumsum("time").submit("heat").result(timeout=30)
            outcome = "committed"
        except halocline.HaloclineError as error:
            outcome = str(error)
        print(outcome[:130])
        return outcome

    for _ in range(1 if CONTROL else 2):
        assert "a disk is full" in attempt()
        time.sleep(5)
    for path in ballast:
        path.unlink()
    time.sleep(4)
    outcome = attempt()
    assert outcome == "committed" or "quota" in outcome
    return outcome != "committed"


def main():
    labs = [Cluster(5, size="40m") for _ in range(3)]  # it shows in about three of four
    return any(list(ThreadPoolExecutor().map(is_refused, labs)))


run(main)
