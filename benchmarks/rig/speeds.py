"""Nodes that are short of cores, and nodes of unlike speeds."""

import os
import random
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from threading import Event, Thread

from .cluster import Node
from .options import Options

SLOW_SPEEDS = (0.3, 0.45, 0.65, 0.7)
#: A node that is short of cores runs once in each period. No peer takes such a pause for silence.
PERIOD_SECONDS = 0.04


def uneven_speeds(count: int) -> list[float]:
    """Speeds in a new order, of which a sixth are slow. Their mean is 1."""
    slow = [SLOW_SPEEDS[nth % len(SLOW_SPEEDS)] for nth in range(count // 6)]
    rest = count - len(slow)
    speeds = slow + [0.85 + 0.3 * nth / max(rest - 1, 1) for nth in range(rest)]
    return [speed * count / sum(speeds) for speed in random.sample(speeds, count)]


@contextmanager
def _repeating(work: Callable[[], None], pause: float) -> Iterator[None]:
    has_ended = Event()

    def repeat() -> None:
        while not has_ended.wait(pause):
            work()

    thread = Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


def _one_period(nodes: list[Node], shares: list[float]) -> None:
    """Pauses each node until only its share of the period is left."""
    start = time.monotonic()
    for node in nodes:
        os.kill(node.process.pid, signal.SIGSTOP)
    for share, node in sorted(zip(shares, nodes, strict=True), key=lambda it: -it[0]):
        time.sleep(max(0, start + (1 - share) * PERIOD_SECONDS - time.monotonic()))
        os.kill(node.process.pid, signal.SIGCONT)
    time.sleep(max(0, start + PERIOD_SECONDS - time.monotonic()))


@contextmanager
def dealing(nodes: list[Node], options: Options) -> Iterator[None]:
    """Gives each node its speed meanwhile."""
    shares = [options.running] * len(nodes)

    def deal() -> None:
        speeds = uneven_speeds(len(nodes))
        shares[:] = [options.running * speed for speed in speeds]
        for node, speed in zip(nodes, speeds, strict=True):
            node.limit(round(options.disk_rate * speed), round(options.link_rate * speed))

    with ExitStack() as stack:
        if options.uneven:
            deal()
        if options.deal_every is not None:
            stack.enter_context(_repeating(deal, options.deal_every))
        if options.running < 1:
            stack.enter_context(_repeating(lambda: _one_period(nodes, shares), 0))
        yield
