"""Making the source, and timing whole-array jobs on it."""

import time
from dataclasses import dataclass
from typing import Any

from distributed import Client

from . import cluster, tuned, typed
from .check import check
from .data import Box, Sides, sides_of, temperatures, tiles, whole
from .store import Layout, Stored
from .tuned import Job


@dataclass(frozen=True)
class Bench:
    """What every benchmark runs on. Outputs are laid out as the source is."""

    client: Client
    source: Stored
    layout: Layout
    block: Sides
    is_tuned: bool

    def generate(self, sides: Sides) -> None:
        self.source.create(sides, self.layout)
        slabs = tiles(sides, self.block[:1] + sides[1:])
        self.client.gather([self.client.submit(_fill, self.source, slab) for slab in slabs])
        cluster.sync(self.client)

    def whole_job(self, name: str) -> Job:
        window = whole(self.source.open().shape)
        return Job(name, self.source, window, self.source.sibling(), wrap=True)

    def start(self, job: Job, priority: int = 0) -> Any:
        """Submits a job, and returns its futures."""
        job.output.create(sides_of(job.window), self.layout)
        writes = tuned.graph(job, self.block) if self.is_tuned else typed.graph(job)
        return self.client.compute(writes, priority=priority)

    def time(self, job: Job) -> tuple[float, float]:
        """The seconds until the output is on disk, and how many of them the final sync took."""
        start = time.perf_counter()
        self.client.gather(self.start(job))
        written = time.perf_counter()
        cluster.sync(self.client)
        end = time.perf_counter()
        return end - start, end - written

    def measure(self, name: str, runs: int, keep: bool, checked_times: int | None) -> str:
        """Times and checks a job, and returns a line with every run."""
        times = []
        for _ in range(runs):
            job = self.whole_job(name)
            cluster.sync(self.client)
            times.append(self.time(job))
            self.client.submit(check, job, checked_times, pure=False).result()
            if not keep:
                job.output.remove()
        seconds = " ".join(f"{total:.2f}" for total, _ in times)
        return f"{name} {seconds} (sync {sum(sync for _, sync in times) / runs:.1f})"


def _fill(source: Stored, slab: Box) -> None:
    source.write(slab, temperatures(slab))
