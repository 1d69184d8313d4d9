"""The jobs that analysts run most, each checked in NumPy on one map or on a few columns."""

import math
import random
import warnings
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

import numpy as np

from .answers import Cells, mean, read
from .cluster import Cluster
from .jobs import CUMSUM, Job, Json

#: The box of the source that is checked spans these dimensions, and has one cell on the others.
MAP, COLUMNS = ("lat", "lon"), ("time",)
#: A generated source has a step for each day from this one.
FIRST_DAY = np.datetime64("2000-01-01")
SAMPLES = 3


@dataclass(frozen=True)
class Analysis(Job):
    """`due` takes the cells of the dimensions that it `spans`."""

    spans: tuple[str, ...] = COLUMNS
    #: Its steps, if they depend on the source's lengths.
    steps_for: Callable[[dict[str, int]], list[Json]] | None = None

    def run(self, cluster: Cluster, source: Json, output: str, flags: list[str]) -> Json:
        steps = self.steps_for(_sizes(source)) if self.steps_for else self.steps
        return Job.run(replace(self, steps=steps), cluster, source, output, flags)

    def check(self, cluster: Cluster, source: Json, output: Json, parts: int) -> int:
        assert self.due
        compared = samples = 0
        while samples < SAMPLES:
            at = {k: random.randrange(n) for k, n in _sizes(source).items() if k not in self.spans}
            cells = _line(cluster, source, at)
            with warnings.catch_warnings(action="ignore"):  # Land has no values.
                due = np.squeeze(self.due(cells))
            tolerance = 2e-6 * np.nanmax(np.abs(cells), initial=0)
            np.testing.assert_allclose(_line(cluster, output, at), due, rtol=0, atol=tolerance)
            compared, samples = compared + due.size, samples + bool(np.isfinite(due).any())
        return compared


@dataclass(frozen=True)
class Together(Job):
    """Jobs that are submitted at once. Its output is all of theirs, unless they are the same."""

    jobs: tuple[Job, ...] = ()

    def run(self, cluster: Cluster, source: Json, output: str, flags: list[str]) -> Json:
        def run(nth: int) -> Json:
            return self.jobs[nth].run(cluster, source, f"{output}{nth}", flags)

        with ThreadPoolExecutor(len(self.jobs)) as pool:
            done = list(pool.map(run, range(len(self.jobs))))
        results = [job["result"] for job in done]
        distinct = results[:1] if self.jobs[0] == self.jobs[-1] else results
        stored = sum(result["stored_bytes"] for result in distinct)
        result = results[0] | {"stored_bytes": stored, "all": results}
        return {"result": result, "stats": [job["stats"] for job in done]}

    def check(self, cluster: Cluster, source: Json, output: Json, parts: int) -> int:
        pairs = zip(self.jobs, output["all"], strict=True)
        return min(job.check(cluster, source, own, parts) for job, own in pairs)


def _reduction(op: str, spans: tuple[str, ...], due: Callable[[Cells], object]) -> Analysis:
    return Analysis([{"op": op, "dims": spans}], lambda it: np.array(due(it.astype(float))), spans)


def _sizes(array: Json) -> dict[str, int]:
    return dict(zip(array["dims"], array["shape"], strict=True))


def _line(cluster: Cluster, array: Json, at: dict[str, int]) -> Cells:
    box = {k: range(at[k], at[k] + 1) if k in at else range(n) for k, n in _sizes(array).items()}
    return np.squeeze(read(cluster, array, box))


def _coarsen(side: int) -> Analysis:
    def due(cells: Cells) -> Cells:
        rows, columns = (length // side for length in cells.shape)
        blocks = cells[: rows * side, : columns * side].reshape(rows, side, columns, side)
        return np.asarray(np.nanmean(blocks, (1, 3), np.float64))

    windows = dict.fromkeys(MAP, side)
    return Analysis([{"op": "coarsen", "windows": windows, "fold": "mean", "trim": True}], due, MAP)


def _to_every_tenth(sizes: dict[str, int]) -> list[Json]:
    """To the middle between the fifth and the sixth of each ten cells."""

    def step(dim: str, start: float, span: float) -> Json:
        labels = start + span * np.arange(5, sizes[dim], 10) / sizes[dim]
        coord = {"name": dim, "dims": [dim], "dtype": "float64", "data": labels.tolist()}
        return {"op": "interp", "coords": [coord]}

    return [step("lon", 0, 360), step("lat", -90, 180)]


def _between(cells: Cells) -> Cells:
    rows = (cells[4:-1:10].astype(np.float64) + cells[5::10]) / 2
    return np.asarray((rows[:, 4:-1:10] + rows[:, 5::10]) / 2)


def _days(cells: Cells) -> Cells:
    """Each step's day of the year, from 0."""
    dates = FIRST_DAY + np.arange(len(cells))
    return np.asarray((dates - dates.astype("datetime64[Y]")).astype(int))


def _climatology(cells: Cells) -> Cells:
    days = _days(cells)
    return np.array([mean(cells[days == day]) for day in range(days.max() + 1)])


def _monthly(cells: Cells) -> Cells:
    months = (FIRST_DAY + np.arange(len(cells))).astype("datetime64[M]")
    return np.array([mean(cells[months == month]) for month in np.unique(months)])


def _threshold(cells: Cells) -> Cells:
    padded = np.pad(cells.astype(np.float64), 5, constant_values=math.nan)
    windows, days = np.lib.stride_tricks.sliding_window_view(padded, 11), _days(cells)
    return np.array([np.nanquantile(windows[days == day], 0.9) for day in range(days.max() + 1)])


BY_DAY = {"by": "time.dayofyear"}
ANOMALY: list[Json] = [
    {"op": "isel", "ranges": {}},
    {"op": "mean", **BY_DAY},
    {"op": "recall", "step": 0},
    {"op": "subtract", "other": {"step": 1}, **BY_DAY},
]
QUANTILE: Json = {"op": "quantile", "q": [0.9]}
EIGHT = (
    _reduction("mean", COLUMNS, np.nanmean),
    _reduction("max", COLUMNS, np.nanmax),
    _reduction("min", COLUMNS, np.nanmin),
    _reduction("std", COLUMNS, np.nanstd),
    _reduction("var", COLUMNS, np.nanvar),
    _reduction("count", COLUMNS, lambda cells: np.isfinite(cells).sum()),
    _reduction("mean", MAP, np.nanmean),
    _reduction("mean", ("depth",), np.nanmean),
)
EVERYDAY_JOBS: dict[str, Job] = {
    "eight": Together([], jobs=EIGHT),
    "twins": Together([], jobs=(Job([CUMSUM], reuses=True),) * 8),
    "coarsen4": _coarsen(4),
    "coarsen10": _coarsen(10),
    "interp": Analysis([], _between, MAP, _to_every_tenth),
    "area-mean": Analysis([{"op": "mean", "dims": MAP}], lambda cells: mean(cells.ravel()), MAP),
    "monthly": Analysis([{"op": "mean", "by": "time.MS"}], _monthly),
    "climatology": Analysis([{"op": "mean", **BY_DAY}], _climatology),
    "anomaly": Analysis(ANOMALY, lambda cells: cells - _climatology(cells)[_days(cells)]),
    "quantile": Analysis([QUANTILE | {"dims": COLUMNS}], lambda it: np.nanquantile(it, [0.9])),
    "threshold": Analysis([QUANTILE | BY_DAY | {"window": 11, "center": True}], _threshold),
    "to-series": Analysis(
        [{"op": "chunk", "chunks": {"time": -1, "lat": 8, "lon": 8}}], lambda cells: cells
    ),
}
