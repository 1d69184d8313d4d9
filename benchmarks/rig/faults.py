"""Harm that comes to random nodes while a job is timed."""

import os
import random
import signal
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from threading import Event, Timer

from . import usage
from .cluster import Cluster, Node

#: A node needs little CPU here, so it takes many of these to hold one up.
BUSY_LOOPS = 16
#: Bytes a second, each way.
SLOW_LINK = 1_000_000
#: The one fault that goes on step by step, with so many seconds between two restarts.
RESTART_ALL, RESTART_GAP = "restart-all", 2


def _slow_disk(factor: int, nodes: list[Node]) -> None:
    random.choice(nodes).disk.panel.rate //= factor


def _slow_cores(nodes: list[Node]) -> None:
    """Has a node share one core with some busy loops, which end when it does."""
    pid, core = random.choice(nodes).process.pid, str(random.choice([*os.sched_getaffinity(0)]))
    subprocess.run(["taskset", "-apc", core, str(pid)], check=True, stdout=subprocess.DEVNULL)
    loops = f"while kill -0 {pid} 2>/dev/null; do :; done & " * BUSY_LOOPS
    subprocess.run(["taskset", "-c", core, "sh", "-c", loops], check=True)


def _slow_link(nodes: list[Node]) -> None:
    random.choice(nodes).link.limit(SLOW_LINK)


def _stall_disk(nodes: list[Node]) -> None:
    random.choice(nodes).disk.panel.is_stalled = True


def _kill_two(nodes: list[Node]) -> None:
    for node in random.sample(nodes, 2):
        # It is not waited for yet, so that its counters can still be read.
        os.kill(node.process.pid, signal.SIGKILL)
        node.is_killed = True


def _restart_all(cluster: Cluster, has_ended: Event) -> None:
    """Restarts each node once that is safe, as an upgrade does, until the work has ended."""
    restarted = 0
    for node, url in zip(cluster.nodes, cluster.urls, strict=True):
        if has_ended.wait(RESTART_GAP):
            break
        cluster.run("node", "can-stop", url, "--wait")
        usage.restart(node)
        restarted += 1
    print(f"restarted {restarted} of {len(cluster.nodes)} nodes")


FAULTS: dict[str, Callable[[list[Node]], None]] = {
    "slow-disk": partial(_slow_disk, 10),
    "quarter-disk": partial(_slow_disk, 4),
    "slow-cores": _slow_cores,
    "slow-link": _slow_link,
    "stall-disk": _stall_disk,
    "kill-two": _kill_two,
}


@contextmanager
def striking(fault: str | None, cluster: Cluster, after_seconds: float) -> Iterator[None]:
    """Brings the fault on meanwhile, and stops if the work ended before it."""
    if fault is None:
        yield
        return
    struck, has_ended = Event(), Event()

    def strike() -> None:
        if fault == RESTART_ALL:
            _restart_all(cluster, has_ended)
        else:
            FAULTS[fault](cluster.nodes)
        struck.set()

    timer = Timer(after_seconds, strike)
    timer.start()
    try:
        yield
    finally:
        has_ended.set()
        timer.cancel()
        timer.join()
    if not struck.is_set():
        raise SystemExit("the job ended before the fault came; lower --fault-after")
