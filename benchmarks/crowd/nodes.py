"""Many nodes: forming, idling, freeing space, and changing leader."""

import os
import signal
import statistics
import time
from collections import Counter
from urllib.request import urlopen

from . import meter
from .lab import Lab, until

#: Long enough for every node to send two heartbeats.
WATCH_SECONDS = 20


def run(lab: Lab, nodes: int) -> None:
    leader = form(lab, nodes)
    with meter.costs("a job on every node, and its purge", leader):
        lab.job("generate", output="wide", dims=["time", "x"], shape=[4 * nodes, 1 << 16])
        lab.purge("wide")
        time.sleep(WATCH_SECONDS)
    idle(lab, leader)
    with meter.costs("100 statuses", leader):
        for _ in range(100):
            lab.call("status")
    with meter.costs("a health check of each node", leader):
        for url in lab.pids:
            urlopen(f"{url}/v1/health").close()
    with meter.costs("a small job and a purge each second", leader):
        for _ in range(WATCH_SECONDS):
            lab.job("generate", output="small", dims=["time", "x"], shape=[100, 100])
            lab.purge("small")
            time.sleep(1)
    depose(lab, leader)


def form(lab: Lab, nodes: int) -> int:
    start = time.monotonic()
    lab.up("--nodes", str(nodes))
    seconds, leader = time.monotonic() - start, lab.leader()
    cpu, counts = meter.cpu_seconds(leader), sum(meter.connections(leader).values(), Counter[str]())
    elections = lab.logged("leading the catalog")
    meter.report(f"{nodes} nodes up in {seconds:.1f} s, {elections} elected", cpu, counts)
    return leader


def idle(lab: Lab, leader: int) -> None:
    with meter.costs("idle", leader):
        before = {pid: meter.cpu_seconds(pid) for pid in lab.pids.values()}
        time.sleep(WATCH_SECONDS)
        spent = {pid: meter.cpu_seconds(pid) - cpu for pid, cpu in before.items()}
    percent = {pid: 100 * cpu / WATCH_SECONDS for pid, cpu in spent.items()}
    memory = {pid: meter.memory_mib(pid) for pid in spent}
    for unit, figures in (("% of a core", percent), ("MiB", memory)):
        own, others = figures.pop(leader), figures.values()
        median = statistics.median(others)
        print(f"idle {unit}: leader {own:.2f}, next {max(others):.2f}, median {median:.2f}")


def depose(lab: Lab, leader: int) -> None:
    """Kills the leader, and waits until its heir has heard from all the others."""
    lab.pids = {url: pid for url, pid in lab.pids.items() if pid != leader}
    before = {pid: meter.cpu_seconds(pid) for pid in lab.pids.values()}
    elections, start = lab.logged("leading the catalog"), time.monotonic()
    os.kill(leader, signal.SIGKILL)
    heir = lab.leader()
    answers = time.monotonic() - start

    def has_heard_all() -> bool:
        nodes = lab.nodes()
        return all(
            node["alive"] and node["total_bytes"] for node in nodes if node["url"] in lab.pids
        )

    heard = answers + until(has_heard_all)
    cpu, open_now = meter.cpu_seconds(heir) - before[heir], meter.connections(heir)
    elections = lab.logged("leading the catalog") - elections
    what = (
        f"leader killed: {elections} elected, answers in {answers:.1f} s, all heard {heard:.1f} s"
    )
    meter.report(
        what, cpu, sum(open_now.values(), Counter[str]()), f"; {len(open_now)} connections"
    )
