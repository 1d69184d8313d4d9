"""The jobs as a Dask expert would write them.

A task takes many chunks and reads them once. A scan sends only totals and carries between workers,
and smoothing takes whole planes, so that it needs no halo.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from dask.delayed import delayed

from . import kernels
from .data import Box, Cells, Sides, sides_of, tiles
from .store import Stored


@dataclass(frozen=True)
class Job:
    """One operation on a window of the source. The output is indexed from 0."""

    name: str
    source: Stored
    window: Box
    output: Stored
    # Whether smoothing wraps round in longitude.
    wrap: bool


def graph(job: Job, block: Sides) -> list[Any]:
    """The delayed writes that make up a job."""
    sides = sides_of(job.window)
    if job.name == "smooth":
        return [_task(_alone, job, box)() for box in tiles(sides, block[:2] + sides[2:])]
    writes = []
    for pencil in tiles(sides[1:], block[1:]):
        boxes = [time + pencil for time in tiles(sides[:1], block[:1])]
        blocks = [_task(read, job, box)() for box in boxes]
        totals = [delayed(kernels.total)(job.name, cells) for cells in blocks]
        # Every write waits for this, so a block is summed before it is scanned in place.
        carries = delayed(_carries, nout=len(boxes))(job.name, totals)
        parts = zip(boxes, blocks, carries, strict=True)
        writes += [_task(_finish, job, box)(cells, carry) for box, cells, carry in parts]
    return writes


def _task(function: Callable[..., Any], job: Job, box: Box) -> Any:
    """Binds the arguments first, so that Dask spends no time searching them for other tasks."""
    return delayed(partial(function, job, box), name=function.__name__.lstrip("_"))


def read(job: Job, box: Box) -> Cells:
    axes = zip(job.window, box, strict=True)
    return job.source.read(tuple(slice(w.start + b.start, w.start + b.stop) for w, b in axes))


def _alone(job: Job, box: Box) -> None:
    job.output.write(box, kernels.apply(job.name, read(job, box), job.wrap))


def _carries(name: str, totals: list[Cells]) -> Cells:
    return kernels.scan(name, np.stack([np.full_like(totals[0], np.nan), *totals[:-1]]))


def _finish(job: Job, box: Box, cells: Cells, carry: Cells) -> None:
    job.output.write(box, kernels.scan(job.name, cells, carry))
