"""A small cluster after some nights of appends and reruns, killed in the middle of a job.

`scripts/make-stored-cluster` runs this file. The archive and its reruns share tiles through layers,
a cancelled job has left work for reuse, and the running job has stored some of its stages.
"""

import json
import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, TypeVar

import xarray as xr

import halocline
from conftest import Cluster
from stored_cluster import ARCHIVES, NODES, PORT, pack, running
from support import sea, smoothed

Cells = TypeVar("Cells", halocline.Plan, xr.DataArray)


class Recipe(NamedTuple):
    """A nightly job, and the same calculation without the cluster."""

    plan: Callable[[halocline.Plan], halocline.Plan]
    expected: Callable[[xr.DataArray], xr.DataArray]


SEA = sea(times=30, lats=10, lons=12)
#: The archive's length after each night. The rest of `SEA` is left for later releases to append.
DAYS = [22, 26, 28, 29]
RECIPES = {
    "heat": Recipe(lambda it: it.cumsum("time", missing="zero"), lambda it: it.cumsum("time")),
    "soft": Recipe(
        lambda it: it.smooth(("lat", "lon")), lambda it: it.copy(data=smoothed(it.values))
    ),
    "below": Recipe(lambda it: it - it.max("time"), lambda it: it - it.max("time")),
}
#: The outputs of the jobs that do not end, and the dimensions along which each is levelled.
LEVELLED = {"cancelled": ["lat", "time", "lon"] * 2, "running": ["time", "lon", "lat"] * 2}


def levelled(cells: Cells, dims: list[str]) -> Cells:
    """Takes away the peak along each dimension in turn, which needs a stage for each."""
    for dim in dims:
        cells = cells - cells.max(dim)
    return cells


def begin(cluster: Cluster, sst: halocline.Plan, output: str) -> halocline.Job:
    """Submits a job of several stages, and returns once it has stored a brick of its third."""
    job = levelled(sst, LEVELLED[output]).submit(output)
    deadline = time.monotonic() + 60
    while not any(cluster.dir.glob(f"node*/shards/{job.id}.2.*/*-*-*")):
        assert time.monotonic() < deadline
    return job


def make(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        lab = Path(name) / "stored" / "lab"
        flags = f"--nodes {NODES} --port {PORT} --brick-bytes 4KiB --threads 2"
        with running(lab, *flags.split()) as cluster:
            client, pids = halocline.connect(lab), [it["pid"] for it in cluster.file["nodes"]]
            sst = client.put("sst", SEA[: DAYS[0]], chunks={"time": 4, "lon": 6})
            for days in DAYS:
                if days > len(sst):
                    sst = client.put("sst", SEA[len(sst) : days], append_dim="time")
                reruns = [recipe.plan(sst).submit(output) for output, recipe in RECIPES.items()]
                for job in reruns:
                    job.result()
            assert any(any(lab.glob(f"node*/shards/{job.id}.*/layer-*")) for job in reruns)

            cancelled = begin(cluster, sst, "cancelled")
            assert cancelled.cancel(), "the job ended too soon; run this again"
            unfinished = begin(cluster, sst, "running")
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
        last_stage = lab.glob(f"node*/shards/{unfinished.id}.{len(LEVELLED['running'])}.*")
        assert not any(last_stage), "the job ended too soon; run this again"
        jobs = {job.output: job.id for job in [cancelled, unfinished]}
        (lab.parent / "jobs.json").write_text(json.dumps(jobs))
        pack(cluster, archive)


if __name__ == "__main__":
    make(ARCHIVES / "nights" / f"{sys.argv[1]}.tar.xz")
