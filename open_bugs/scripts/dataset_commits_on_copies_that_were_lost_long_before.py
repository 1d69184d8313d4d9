"""Trigger: two nodes die for good after a dataset's first variable has been drafted, and `status`
shows them dead for ten seconds before the write ends. (The client is paused, which stands for
the hours that the other variables take.) With --three, three nodes die, so that `status`
already reports lost data.
Expected: the write copies that variable again, or fails, as the upload of one array does.
Got: it reports success with one live copy of some bricks, or with --three with none at all.
In the control the same nodes die just before the write.
"""

import os
import signal
import subprocess
import sys
import time
from collections import defaultdict

import numpy as np
import xarray as xr
from kit import CONTROL, Cluster, run, until

COUNT = 3 if "--three" in sys.argv else 2


def main():
    lab = Cluster(9, "--brick-bytes", "64KiB")
    cells = np.random.default_rng(0).random((64, 96, 96))
    rest = {f"v{k}": ("time", np.arange(64.0)) for k in range(20)}
    xr.Dataset({"temp": (("time", "y", "x"), cells)} | rest).to_netcdf(lab.files / "sea.nc")
    voters = {
        n
        for n in lab.processes
        for it in lab.status()["nodes"]
        if it["voter"] and lab.address(n) in it["url"]
    }

    def lose(nodes):
        lab.erase(*nodes)
        assert until(
            lambda: (it := lab.status()) and sum(not n["alive"] for n in it["nodes"]) == len(nodes)
        )
        time.sleep(10)
        print(
            "lost",
            nodes,
            {key: lab.status()[key] for key in ("losses_tolerable", "groups_unavailable")},
        )

    if CONTROL:
        lose(sorted(set(lab.processes) - voters)[:COUNT])
    env = os.environ | {
        "HALOCLINE_CLUSTER": lab.urls(),
        "HALOCLINE_TOKEN": lab.token,
        "HOME": str(lab.dir),
    }
    command = [
        "halocline",
        "import",
        lab.files / "sea.nc",
        "sea",
        "--dataset",
        "--chunks",
        "time=8,y=16,x=16",
    ]
    writer = subprocess.Popen(
        command, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    if not CONTROL:
        job = next(line for line in writer.stdout if "has read temp" in line).split()[1]
        writer.send_signal(signal.SIGSTOP)
        holders = defaultdict(list)
        for node in lab.processes:
            for folder in lab.folder(node).glob(f"shards/{job}.*"):
                holders[folder.name].append(node)
        lose(
            next(it for it in holders.values() if len(it) == 3 and len(voters & set(it)) < 3)[
                :COUNT
            ]
        )
        writer.send_signal(signal.SIGCONT)
    print(writer.stdout.read().splitlines()[-1])
    if writer.wait():
        return False
    live = list(filter(lab.runs, lab.processes))
    found = lab.http(live[0], "POST", "/v1/arrays/sea.temp/verify?version=1", timeout=60)[1]
    print(found)
    print(
        "reading it:",
        lab.http(live[0], "GET", "/v1/arrays/sea.temp/cells?version=1", timeout=60)[0],
    )
    return found["copies_unreachable"] + found["bricks_lost"] > 0


run(main)
