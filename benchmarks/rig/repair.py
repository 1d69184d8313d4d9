"""How long data has no margin once two nodes are lost, and how long it takes to get all back."""

import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from threading import Event

from . import usage
from .cluster import Cluster
from .jobs import JOBS, Json
from .options import Options

POLL_SECONDS = 0.2
#: A job has got going by then.
LEAD_SECONDS = 3


def time_repair(
    cluster: Cluster,
    source: Json,
    is_beside_jobs: bool,
    conditions: AbstractContextManager[None],
    options: Options,
) -> dict[str, float]:
    """The nodes hold the source and a fill of it. Times count from the removal of the two nodes."""
    filled = JOBS["ffill"].run(cluster, source, "filled", options.job_flags)["result"]
    cluster.run("status", "--wait")
    urls = dict(zip(cluster.urls, cluster.nodes, strict=True))
    # Voters are spared, so that no election is timed.
    nodes = [it for it in cluster.run("status")["nodes"] if not it["voter"]]
    lost = random.Random(source["stored_bytes"]).sample(sorted(it["url"] for it in nodes), 2)
    lost_bytes = sum(it["stored_bytes"] for it in nodes if it["url"] in lost)
    for url in lost:
        urls[url].is_killed = True
        # It is not waited for yet, so that its counters can still be read.
        os.kill(urls[url].process.pid, signal.SIGKILL)
    is_over = Event()
    if not is_beside_jobs:
        is_over.set()
    with conditions, ThreadPoolExecutor() as pool:
        jobs = pool.submit(_run_jobs, cluster, source, is_over, options)
        try:
            time.sleep(LEAD_SECONDS)
            before = usage.so_far(cluster)
            list(pool.map(lambda url: cluster.run("node", "remove", url), lost))
            start = time.monotonic()
            margin, whole = (_await_margin(cluster, losses) - start for losses in (1, 2))
            used = usage.so_far(cluster) - before
        finally:
            is_over.set()
        seconds = jobs.result()
    figures = {"seconds": whole, "no_margin": margin, "lost_mb": lost_bytes / 1e6}
    if seconds:
        figures["first_job"] = seconds[0]
    else:
        figures |= {f"{way}_mb": used[way] / 1e6 for way in ("read", "sent", "written")}
    JOBS["ffill"].check(cluster, source, filled, options.parts)
    return figures


def _await_margin(cluster: Cluster, losses: int) -> float:
    """When the stored data could first survive so many more losses."""
    while cluster.run("status")["data_losses_tolerable"] < losses:
        time.sleep(POLL_SECONDS)
    return time.monotonic()


def _run_jobs(cluster: Cluster, source: Json, is_over: Event, options: Options) -> list[float]:
    seconds = []
    while not is_over.is_set():
        start = time.monotonic()
        JOBS["cumsum"].run(cluster, source, "output", options.job_flags)
        seconds.append(time.monotonic() - start)
        cluster.run("rm", "output", "--purge")
    return seconds
