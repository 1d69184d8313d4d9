"""Jobs with wide halos and long windows, and the shapes that they are timed on."""

import random
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np

from .answers import Cells, read, smooth
from .cluster import Cluster
from .jobs import SMOOTH, Job, Json

#: Shapes, each with its chunks. `full` has a 40 TB array's bricks, given `--brick-bytes 64MiB`.
STENCIL_PRESETS = {
    "maps": ("time=64,depth=1,lat=1800,lon=3600", "time=1"),
    "full": ("time=256,depth=50,lat=204,lon=232", "time=1,lat=34,lon=29"),
    "decades": ("time=21900,depth=1,lat=90,lon=180", "time=1"),
}
SAMPLES = 2


@dataclass(frozen=True)
class StencilJob(Job):
    #: The dimensions that it reaches along. A sample is whole in these, and random in the others.
    dims: tuple[str, ...] = ("lat", "lon")

    def check(self, cluster: Cluster, source: Json, output: Json, parts: int) -> int:
        assert self.due
        compared = samples = 0
        while samples < SAMPLES:
            box = {}
            for dim, length in zip(source["dims"], source["shape"], strict=True):
                at = random.randrange(length)
                box[dim] = range(length) if dim in self.dims else range(at, at + 1)
            cells = read(cluster, source, box)
            expected, found = self.due(cells), read(cluster, output, box)
            # Sums are made in another order.
            tolerance = 1e-5 * np.nanmax(np.abs(expected), initial=0)
            np.testing.assert_allclose(found, expected, rtol=0, atol=tolerance)
            compared += found.size
            samples += bool(np.isfinite(cells).any())
        return compared


def _repeated(step: Callable[[Cells], Cells], times: int, cells: Cells) -> Cells:
    for _ in range(times):
        cells = step(cells)
    return cells


def _running_mean(cells: Cells, axes: tuple[int, ...], window: int, after: int = 0) -> Cells:
    """Of the values that there are."""

    def sums(of: Cells) -> Cells:
        for axis in axes:
            ends = np.arange(cells.shape[axis]) + after + 1
            first, last = (np.clip(it, 0, cells.shape[axis]) for it in (ends - window, ends))
            totals = np.insert(np.nancumsum(of, axis, np.float64), 0, 0, axis)
            of = totals.take(last, axis) - totals.take(first, axis)
        return of

    with np.errstate(all="ignore"):
        counts = sums(~np.isnan(cells))
        return np.where(counts > 0, sums(cells) / counts, np.nan).astype(np.float32)


def _rolling(dim: str, window: int, fold: str, center: bool = False) -> Json:
    step = {"op": "rolling", "dim": dim, "window": window, "center": center}
    return step | {"fold": fold, "min_periods": 1}


STENCIL_JOBS: dict[str, Job] = {
    f"smooth{passes}": StencilJob([SMOOTH | {"passes": passes}], partial(_repeated, smooth, passes))
    for passes in (2, 3, 10, 50)
}
STENCIL_JOBS |= {
    f"rolling{window}": StencilJob(
        [_rolling("time", window, "mean")],
        partial(_running_mean, axes=(0,), window=window),
        ("time",),
    )
    for window in (7, 31, 365, 3650, 10950)
}
BOX_SUMS = [_rolling(dim, 11, "sum", center=True) for dim in ("lat", "lon")]
#: The sums and counts that Python's `rolling(lat=11, lon=11).mean()` divides.
STENCIL_JOBS["box11"] = StencilJob(
    [
        {"op": "astype", "dtype": "float64"},
        {"op": "notnull"},
        *BOX_SUMS,
        {"op": "recall", "step": 0},
        *BOX_SUMS,
        {"op": "divide", "other": {"step": 3}},
        {"op": "astype", "dtype": "float32"},
    ],
    partial(_running_mean, axes=(2, 3), window=11, after=5),
)
