"""Appends a day at a time to a long archive, and reruns a running total and a smoothing each night.

    halocline up --nodes 5 --dir lab --brick-bytes 32MiB --retention 10s
    HALOCLINE_CLUSTER=lab python benchmarks/nights.py

Every result is compared, bit for bit, with a cold run on the same cells imported at once.
"""

import argparse
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial

import halocline

Costs = dict[str, float]

JOBS: dict[str, Callable[[halocline.Array], halocline.Plan]] = {
    "cumsum": lambda sea: sea.cumsum("time"),
    "smooth": lambda sea: sea.smooth(("lat", "lon"), periodic=("lon",)),
}


def measure(client: halocline.Client, work: Callable[[], object]) -> Costs:
    """The costs of some work that is one job."""
    start = time.perf_counter()
    work()
    seconds, stats = time.perf_counter() - start, client.jobs(1)[0].stats
    return {
        "ms": 1000 * seconds,
        "% computed": 100 * stats["chunks_computed"] / stats["chunks_total"],
        "MB read": stats["bytes_read"] / 1e6,
        "MB written": stats["bytes_written"] / 1e6,
    }


def spread(runs: list[Costs], cost: str) -> str:
    each = [run[cost] for run in runs]
    return "/".join(f"{x:.4g}" for x in (statistics.median(each), statistics.mean(each), max(each)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=int, default=11_000, help="before the first append")
    parser.add_argument("--nights", type=int, default=365)
    parser.add_argument("--grid", type=int, nargs=2, default=[128, 256])
    options = parser.parse_args()
    client, total = halocline.connect(), options.days + options.nights
    shape = {"time": total, "lat": options.grid[0], "lon": options.grid[1]}
    once = client.generate("once", shape, {"time": 1})
    cells, costs = once.read(), defaultdict[str, list[Costs]](list)

    def run(job: str, source: halocline.Array, reuse: bool = True) -> Costs:
        plan, output = JOBS[job](source), f"{job} of {source.name}"
        return measure(client, lambda: plan.submit(output, reuse).result())

    def check(job: str, days: slice) -> None:
        warm, cold = (client[f"{job} of {name}"].isel(time=days) for name in ("grown", "once"))
        assert warm.read().tobytes() == cold.read().tobytes(), f"{job} differs in {days}"

    client.put("grown", cells[: options.days], list(shape), {"time": 1}, overwrite=True)
    for job in JOBS:
        run(job, once, reuse=False)
        run(job, client["grown"], reuse=False)
    for day in range(options.days, total):
        append = partial(client.put, "grown", cells[day : day + 1], append_dim="time")
        costs["append"].append(measure(client, append))
        for job in JOBS:
            costs[f"{job}, rerun"].append(run(job, client["grown"]))
            check(job, slice(max(day - 20, 0), day + 1))
    grown = client["grown"]
    for job in JOBS:
        check(job, slice(None))
        for _ in range(5):
            costs[f"{job}, unchanged"].append(run(job, grown))
            costs[f"{job}, cold, grown"].append(run(job, grown, reuse=False))
            costs[f"{job}, cold, once"].append(run(job, once, reuse=False))

    for name, runs in costs.items():
        print(f"{name}:", "; ".join(f"{cost} {spread(runs, cost)}" for cost in runs[0]))
    print("Each figure is a median, a mean and a maximum.")


if __name__ == "__main__":
    main()
