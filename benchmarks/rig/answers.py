"""Checks in NumPy, for the jobs that `halocline bench check` does not know."""

import random
import warnings
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .cluster import Cluster

#: Cells by time, depth, latitude and longitude.
Cells = NDArray[Any]

STRIPS = 8
#: No request may be for more than 64 MiB.
TIMES_A_READ = 512


def mean(cells: Cells) -> Cells:
    with warnings.catch_warnings(action="ignore"):  # NumPy warns of land, which has no values.
        return np.asarray(np.nanmean(cells, axis=0, dtype=np.float64))


def cumsum(cells: Cells, axis: int) -> Cells:
    has_begun = np.logical_or.accumulate(~np.isnan(cells), axis)
    return np.where(has_begun, np.nancumsum(cells, axis, np.float64), np.nan)


def ffill(cells: Cells) -> Cells:
    times = np.arange(len(cells)).reshape(-1, 1, 1, 1) * ~np.isnan(cells)
    return np.take_along_axis(cells, np.maximum.accumulate(times), axis=0)


def smooth(cells: Cells) -> Cells:
    """Periodic in longitude."""
    framed = np.pad(cells, [(0, 0), (0, 0), (1, 1), (0, 0)], constant_values=np.nan)
    taps = [framed[:, :, :-2], framed[:, :, 2:], *(np.roll(cells, by, 3) for by in (-1, 0, 1))]
    return np.where(np.isnan(cells), np.nan, mean(np.stack(taps))).astype(np.float32)


def check_strips(
    cluster: Cluster, source: dict[str, Any], output: dict[str, Any], due: Callable[[Cells], Cells]
) -> int:
    """Compares some whole rows at all times. Returns the number of cells."""
    times, depths, rows, columns = source["shape"]
    compared = values = 0
    for _ in range(STRIPS):
        depth, row = random.randrange(depths), random.randrange(rows)
        around = range(max(0, row - 1), min(rows, row + 2))
        strip = {"time": range(times), "depth": range(depth, depth + 1), "lon": range(columns)}
        expected = due(read(cluster, source, strip | {"lat": around}))[..., around.index(row), :]
        found = read(cluster, output, strip | {"lat": range(row, row + 1)})[..., 0, :]
        # Sums are made in another order, and may cancel.
        tolerance = 1e-6 * np.nanmax(np.abs(expected), initial=0)
        np.testing.assert_allclose(found, expected, rtol=0, atol=tolerance)
        compared += found.size
        values += int(np.isfinite(found).sum())
    if not values:
        raise SystemExit("every cell that was checked is land")
    return compared


def read(cluster: Cluster, array: dict[str, Any], box: dict[str, range]) -> Cells:
    first, *rest = (box[dim] for dim in array["dims"])
    route, cells = f"arrays/{array['name']}/cells?version={array['version']}&box=", bytearray()
    for start in range(0, len(first), TIMES_A_READ):
        sides = [first[start : start + TIMES_A_READ], *rest]
        cells += cluster.call("GET", route + ",".join(f"{it.start}:{it.stop}" for it in sides))
    return np.frombuffer(cells, array["dtype"]).reshape(len(first), *map(len, rest))
