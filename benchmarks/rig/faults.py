"""Harm that comes to random nodes while a job is timed."""

import os
import random
import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from threading import Event, Timer

from .cluster import Node


def _slow_disk(nodes: list[Node]) -> None:
    random.choice(nodes).disk.panel.rate //= 10


def _stall_disk(nodes: list[Node]) -> None:
    random.choice(nodes).disk.panel.is_stalled = True


def _kill_two(nodes: list[Node]) -> None:
    for node in random.sample(nodes, 2):
        # It is not waited for yet, so that its counters can still be read.
        os.kill(node.process.pid, signal.SIGKILL)
        node.is_killed = True


FAULTS: dict[str, Callable[[list[Node]], None]] = {
    "slow-disk": _slow_disk,
    "stall-disk": _stall_disk,
    "kill-two": _kill_two,
}


@contextmanager
def striking(fault: str | None, nodes: list[Node], after_seconds: float) -> Iterator[None]:
    """Brings the fault on meanwhile, and stops if the work ended before it."""
    if fault is None:
        yield
        return
    struck = Event()

    def strike() -> None:
        FAULTS[fault](nodes)
        struck.set()

    timer = Timer(after_seconds, strike)
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        timer.join()
    if not struck.is_set():
        raise SystemExit("the job ended before the fault came; lower --fault-after")
