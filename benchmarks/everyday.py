"""Times a lab's everyday work on a throwaway cluster on this machine, and checks every answer.

    python everyday.py FOLDER

It prints one line, so that runs of two builds in turn are easy to compare. A name that ends in
`_s` or `_ms` is a time, and one that ends in `_cpu` is the CPU seconds of all nodes.
"""

import argparse
import os
import random
import statistics
import tempfile
import time
import warnings
from collections.abc import Callable, Mapping
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
from archive import Cluster, timed, write_day
from numpy.typing import NDArray

import halocline

Figures = dict[str, float]
Cells = NDArray[Any]

NIGHTS = 5
SMALL_JOBS = 100
#: The longest side of the box that a small job or a small read covers.
SIDE = 30


def measure(cluster: Cluster, name: str, work: Callable[[], object]) -> Figures:
    """The costs of some work that is one job."""
    before = cluster.usage()[0]
    seconds = timed(work)
    cpu, stats = cluster.usage()[0] - before, halocline.connect(str(cluster.dir)).jobs(1)[0].stats
    return {f"{name}_s": seconds, f"{name}_cpu": cpu} | counts(name, stats)


def counts(name: str, stats: Mapping[str, Any]) -> Figures:
    return {f"{name}_{key}": stats[key] for key in ("bricks_total", "cross_checks")}


def compute(plan: halocline.Plan, output: str, reuse: bool = False) -> halocline.Array:
    return plan.submit(output, reuse).result()


def assert_same(found: Cells, expected: Cells) -> None:
    assert np.array_equal(found, expected, equal_nan=True), "the cells differ"


def bench(cluster: Cluster, source: str, flags: str) -> Figures:
    """Cold runs of `halocline bench`, which leave their source under the given name."""
    fixed = ["--check", "all", "--no-limit", "--repeats", 1, "--seed", 1, "--keep", source]
    report, figures = cluster.run("bench", *fixed, *flags.split()), {}
    gib = report["setup"]["source"]["bytes"] / 2**30
    for run in report["runs"]:
        assert run["is_cold"], run
        assert run["checked_share"] == 1, run
        name = f"{source}_{run['op']}"
        figures[f"{name}_s"] = run["seconds"]
        figures[f"{name}_cpu"] = run["cpu_ms_per_gib"] * gib / 1e3
        figures[f"{name}_copies_read"] = run["copies_read"]
        figures[f"{name}_halo_mb"] = run["stats"]["halo_bytes_sent"] / 1e6
        figures |= counts(name, run["stats"])
    return figures


def mean(cluster: Cluster, lab: halocline.Array, cells: Cells) -> Figures:
    """A mean over time, after one that fills the page cache."""
    compute(lab.mean("time"), "mean")
    outputs: list[halocline.Array] = []
    figures = measure(cluster, "mean", lambda: outputs.append(compute(lab.mean("time"), "mean")))
    with warnings.catch_warnings(action="ignore"):  # NumPy warns of land, which has no values.
        expected = np.nanmean(cells, axis=0, dtype=np.float64)
    np.testing.assert_allclose(outputs[0].read(), expected, rtol=1e-6)
    return figures


def small(lab: halocline.Array, cells: Cells) -> Figures:
    """The median latencies of reading a small box, and of its running total."""
    draw, reads, jobs = random.Random(1), [], []
    for _ in range(SMALL_JOBS):
        starts = [draw.randint(0, max(0, length - SIDE)) for length in cells.shape]
        box = tuple(slice(start, start + SIDE) for start in starts)
        part = lab.isel(dict(zip(lab.dims, box, strict=True)))
        start = time.perf_counter()
        found = part.read()
        middle = time.perf_counter()
        output = compute(part.cumsum("time", missing="zero"), "small")
        jobs.append(time.perf_counter() - middle)
        reads.append(middle - start)
        assert_same(found, cells[box])
        totals = np.nancumsum(found, axis=0, dtype=np.float64)
        np.testing.assert_allclose(output.read(), totals, rtol=1e-6)
    return {"job_ms": 1e3 * statistics.median(jobs), "read_ms": 1e3 * statistics.median(reads)}


def series(cluster: Cluster, client: halocline.Client, days: Path) -> Figures:
    """The nodes import daily NetCDF files, which are in the page cache."""
    work = partial(cluster.run, "import", f"file://{days}/*.nc", "sst")
    figures = measure(cluster, "import", work)
    cells = client["sst"].read()
    for path, found in zip(sorted(days.iterdir()), cells, strict=True):
        with netCDF4.Dataset(path) as file:
            assert_same(found, file["sst"][0].filled(np.nan))
    return figures


def nights(client: halocline.Client, days: int) -> Figures:
    """The median times of appending a day, and of rerunning a running total after it."""
    once = client.generate("once", {"time": days + NIGHTS, "lat": 128, "lon": 256}, {"time": 1})
    cells, appends, reruns = once.read(), [], []
    client.put("grown", cells[:days], once.dims, {"time": 1})
    compute(client["grown"].cumsum("time"), "heat")
    for day in range(days, days + NIGHTS):
        appends.append(timed(partial(client.put, "grown", cells[day : day + 1], append_dim="time")))
        reruns.append(timed(partial(compute, client["grown"].cumsum("time"), "heat", reuse=True)))
    assert_same(client["grown"].read(), cells)
    assert_same(client["heat"].read(), compute(once.cumsum("time"), "heat at once").read())
    return {
        "append_ms": 1e3 * statistics.median(appends),
        "rerun_ms": 1e3 * statistics.median(reruns),
    }


def run_all(options: argparse.Namespace, folder: Path) -> Figures:
    days = folder / "days"
    days.mkdir()
    cluster = Cluster(folder)
    with ProcessPoolExecutor() as pool:
        list(pool.map(partial(write_day, days), range(options.files)))
    cluster.run("up", "--nodes", options.nodes, "--locations", cluster.locations)
    try:
        client = halocline.connect(str(cluster.dir))
        figures = series(cluster, client, days)
        os.sync()
        figures |= bench(cluster, "lab", options.lab)
        lab = client["lab"]
        cells = lab.read()
        figures |= mean(cluster, lab, cells) | small(lab, cells)
        figures |= nights(client, options.days)
        return figures | bench(cluster, "wide", f"--ops smooth {options.wide}")
    finally:
        cluster.run("down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="on the disk to measure")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--lab", default="--preset lab", help="the source of most jobs")
    parser.add_argument("--wide", default="--preset wide", help="the source of a second smoothing")
    parser.add_argument("--files", type=int, default=512, help="daily maps to import")
    parser.add_argument("--days", type=int, default=11_000, help="before the first append")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.folder.resolve()) as folder:
        figures = run_all(options, Path(folder))
    print(*(f"{name}={value:.4g}" for name, value in figures.items()))


if __name__ == "__main__":
    main()
