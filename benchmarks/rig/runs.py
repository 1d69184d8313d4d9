"""One timed run, on a cluster of its own."""

import math
import random
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass
from pathlib import Path

from . import usage
from .cluster import Cluster, started
from .everyday import EVERYDAY_JOBS
from .faults import striking
from .jobs import JOBS, SHORT_FILL, Job, Json
from .network import Link
from .options import DAY, REPAIRS, UPKEEP, Options
from .repair import time_repair
from .speeds import dealing
from .stencils import STENCIL_JOBS
from .trace import tracing
from .traffic import TRAFFIC, Trial
from .upkeep import time_upkeep

#: The limit allows for one whole copy of the output, and the parity that would survive two losses.
OUTPUTS_IN_LIMIT = 1.25

Figures = dict[str, float]


@dataclass(frozen=True)
class Run:
    job: str
    build: str
    seed: int
    figures: Figures
    #: What the build itself said of the run.
    details: Json


def measure(build: Path, job: str, seed: int, links: list[Link], options: Options) -> Run:
    with started(build.resolve(), links, options.node_flags, options.disks) as cluster:
        source = _make_source(cluster, seed, options)
        if job == DAY:
            figures, details = _time_day(cluster, source, seed, options)
        elif job == UPKEEP:
            with _conditions(cluster, options):
                figures, details = time_upkeep(cluster, source, seed), source
        elif job in TRAFFIC:
            figures, details = _time_traffic(cluster, source, (job, seed), options), source
        elif job in REPAIRS:
            conditions = _conditions(cluster, options)
            figures = time_repair(cluster, source, job != "repair", conditions, options)
            details = source
        else:
            jobs = JOBS | EVERYDAY_JOBS | STENCIL_JOBS
            figures, details = _time_job(cluster, source, jobs[job], options)
        if options.logs:
            with options.logs.open("a") as logs:
                logs.writelines(log.read_text() for log in sorted(cluster.folder.glob("*/log")))
    return Run(job, str(build), seed, figures, details)


def _make_source(cluster: Cluster, seed: int, options: Options) -> Json:
    source: Json = cluster.run("generate", "sea", "--seed", seed, *options.source_flags)["result"]
    if options.computed_source:
        # How an output is stored may depend on the rates.
        with cluster.limited(options.disk_rate, options.link_rate):
            source = SHORT_FILL.run(cluster, source, "filled", options.job_flags)["result"]
        cluster.run("rm", "sea", "--purge")
    return source


@contextmanager
def _conditions(cluster: Cluster, options: Options) -> Iterator[None]:
    with (
        cluster.limited(options.disk_rate, options.link_rate),
        dealing(cluster.nodes, options),
        striking(options.fault, cluster, options.fault_after),
        tracing(cluster.nodes) if options.trace else nullcontext(),
    ):
        yield


def _time_job(cluster: Cluster, source: Json, job: Job, options: Options) -> tuple[Figures, Json]:
    if options.warm:
        # A job that shares its reading caches only a part of the source on each node.
        for number, warming in enumerate([JOBS["cummax"]] * 3 + [job]):
            warming.run(cluster, source, f"warming{number}", options.job_flags)
    else:
        cluster.call("POST", f"arrays/{source['name']}/evict")
    before = usage.so_far(cluster)
    with _conditions(cluster, options):
        if options.second_job:
            SHORT_FILL.run(cluster, source, "first", options.job_flags)
            cluster.call("POST", f"arrays/{source['name']}/evict")
            before = usage.so_far(cluster)
        start = time.monotonic()
        done = job.run(cluster, source, "output", options.job_flags)
        seconds = time.monotonic() - start
        used = usage.so_far(cluster) - before

    output, source_bytes = done["result"], source["stored_bytes"]
    figures = {"seconds": seconds}
    if options.disk_rate:
        usage.require_paced(used)
        least_bytes = source_bytes + OUTPUTS_IN_LIMIT * output["stored_bytes"]
        limit = least_bytes / (options.nodes * options.disks * options.disk_rate)
        figures |= {"limit": limit, "x_limit": seconds / limit}
    if not options.warm:
        usage.require_cold(used, source_bytes)
    figures |= {
        "sources_read": used["read"] / source_bytes,
        "read_directly": used["read_directly"] / source_bytes,
        "sources_sent": used["sent"] / source_bytes,
        "outputs_written": used["written"] / output["stored_bytes"],
        "cpu_s_per_gib": used["cpu_ms"] / 1000 / (source["bytes"] / 2**30),
        "peak_mib": usage.peak_mib(cluster),
        "checked": job.check(cluster, source, output, options.parts) / math.prod(output["shape"]),
    }
    if not figures["checked"]:
        raise SystemExit("no cell was checked; lower --parts")
    return figures, done["stats"]


def _time_traffic(
    cluster: Cluster, source: Json, run: tuple[str, int], options: Options
) -> Figures:
    (job, seed), flags = run, " ".join(options.job_flags)
    protect = next((it for it in ("parity", "copies") if it in flags), "auto")
    trial = Trial(
        cluster, source, random.Random(seed), lambda: _conditions(cluster, options), protect
    )
    TRAFFIC[job](trial)
    return trial.figures


def _time_day(cluster: Cluster, source: Json, seed: int, options: Options) -> tuple[Figures, Json]:
    """`bench day` checks its own answers."""
    flags = ["--source", source["name"], "--seed", seed, *options.day_flags]
    with _conditions(cluster, options):
        day = cluster.run("bench", "day", *flags)
    # A job that failed has waited for ever, which is null in JSON.
    figures = {
        f"{name}_{rank}": day[phase]["small"][rank] or math.inf
        for name, phase in [("beside", "busy"), ("alone", "idle")]
        for rank in ("p95_ms", "p50_ms")
    }
    return figures | {"slowdown": day["whole_array"]["slowdown"], "failed": day["failed"]}, day
