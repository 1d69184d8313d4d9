"""How busy each node's disk and link were, moment by moment."""

from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise
from threading import Event, Thread
from time import monotonic

from .cluster import Node

STEP_SECONDS = 0.5
WAYS = ("read", "written", "sent", "received")

#: A time, and by node the bytes that had then gone each of the ways.
Sample = tuple[float, list[tuple[int, ...]]]


def _sample(nodes: list[Node]) -> Sample:
    return monotonic(), [
        (node.disk.panel.read, node.disk.panel.written, *node.link.bytes_carried())
        for node in nodes
    ]


@contextmanager
def tracing(nodes: list[Node]) -> Iterator[None]:
    """Afterwards prints a line for each way and node: its MB in all, and its MB/s in each step."""
    samples, ended = [_sample(nodes)], Event()

    def watch() -> None:
        while not ended.wait(STEP_SECONDS):
            samples.append(_sample(nodes))
        samples.append(_sample(nodes))

    watcher = Thread(target=watch)
    watcher.start()
    try:
        yield
    finally:
        ended.set()
        watcher.join()
    for way, name in enumerate(WAYS):
        for node in range(len(nodes)):
            series = [(time, counts[node][way] / 1e6) for time, counts in samples]
            rates = (f"{(b - a) / (end - start):3.0f}" for (start, a), (end, b) in pairwise(series))
            print(f"{name:>8} {node:2} {series[-1][1] - series[0][1]:5.0f} |", *rates)
