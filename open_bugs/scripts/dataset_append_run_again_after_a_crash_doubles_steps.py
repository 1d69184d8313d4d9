"""After a crash of the client, running a dataset's append again stores the steps twice in some
variables, or can never finish.
Trigger: `import --dataset --append-dim` is killed after its first variables have committed, and
the same command is run again.
Expected: every variable has the new steps once.
Got: along a dimension without times, exit 0 with the steps twice in the first variables. Along
time, the command says that "it already has time = ..., so nothing was added", just as after a
finished night, while most variables lack the day. The next night's append then makes the hole
permanent.
With --control the first run is not killed, and is not repeated.
"""

import os
import subprocess

import numpy as np
import xarray as xr
from files_support import cluster, must, tell
from kit import CONTROL, run

NAMES = [f"v{nth:02}" for nth in range(60)]


def write(path, dim, step):
    coords = (
        {"time": ("time", [float(step)], {"units": "days since 2026-01-01"})}
        if dim == "time"
        else {}
    )
    xr.Dataset(
        {name: ((dim, "x"), np.full((1, 2), step, "f4")) for name in NAMES}, coords
    ).to_netcdf(path)


def is_wrong(lab, client, dim):
    write("first.nc", dim, 0)
    write("second.nc", dim, 1)
    must(lab, "import", "first.nc", dim, "--dataset")
    command = ["import", "second.nc", dim, "--dataset", "--append-dim", dim]
    if not CONTROL:
        env = os.environ | {"HALOCLINE_CLUSTER": lab.urls(), "HALOCLINE_TOKEN": lab.token}
        process = subprocess.Popen(["halocline", *command], env=env, stdout=subprocess.DEVNULL)
        while client[f"{dim}.v03"].shape[0] == 1 and process.poll() is None:
            pass
        process.kill()
        if process.wait() == 0:
            print("the append had ended before it could be killed")
            command = None
    if command:
        tell(lab, *command)
    got = [tuple(client[f"{dim}.{name}"].read()[:, 0].tolist()) for name in NAMES]
    print(
        "  steps, and the number of variables that have them:",
        {steps: got.count(steps) for steps in set(got)},
    )
    return set(got) != {(0, 1)}


def main():
    lab = cluster()
    return any(is_wrong(lab, lab.connect(), dim) for dim in ("cast", "time"))


run(main)
