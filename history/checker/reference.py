"""docs/operations.md in NumPy, on whole arrays. Only a float sum knows about chunks."""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from history.log import Json

Cells = NDArray[Any]


class Overflow(Exception):
    """An integer sum does not fit, so the job must fail."""


@dataclass(frozen=True)
class Array:
    cells: Cells
    dims: list[str]
    chunks: list[int]
    origin: list[int]


def apply(array: Array, step: Json) -> Array:
    if step["op"] in ("isel", "sel"):
        return _select(array, step)
    with np.errstate(all="ignore"):
        cells = _smooth(array, step) if step["op"] == "smooth" else _scan(array, step)
    if cells.dtype.kind == "f":
        cells = np.where(np.isnan(cells), cells.dtype.type("nan"), cells)
    return replace(array, cells=cells)


def tree_sum(terms: Cells, chunk: int, origin: int, reverse: bool) -> Cells:
    """The float64 running sum along axis 0, in the documented order."""
    leaves = 1 << ((origin + len(terms) - 1) // chunk).bit_length()
    direction = slice(None, None, -1 if reverse else 1)
    grid = np.zeros((leaves * chunk, *terms.shape[1:]))
    grid[origin : origin + len(terms)] += terms
    local = np.cumsum(grid[direction].reshape(leaves, chunk, *terms.shape[1:]), axis=1)
    levels = [local[:, -1]]
    while len(levels[-1]) > 1:
        levels.append(levels[-1][0::2] + levels[-1][1::2])
    carries = np.zeros_like(levels.pop())
    for totals in reversed(levels):
        carries = np.repeat(carries, 2, axis=0)
        carries[1::2] += totals[0::2]
    sums: Cells = (carries[:, None] + local).reshape(grid.shape)[direction]
    return sums[origin : origin + len(terms)]


def _select(array: Array, step: Json) -> Array:
    box, origin = [], []
    for dim, length, first in zip(array.dims, array.cells.shape, array.origin, strict=True):
        bounds = step["ranges"].get(dim, {})
        start, stop = bounds.get("start"), bounds.get("stop")
        if bounds and step["op"] == "sel":  # The recorder labels cells with their grid positions.
            labels = first + np.arange(length)
            start, stop = int(np.sum(labels < start)), int(np.sum(labels <= stop))
        start, stop, _ = slice(start, stop).indices(length)
        box.append(slice(start, stop))
        origin.append(first + start)
    return replace(array, cells=array.cells[tuple(box)], origin=origin)


def _scan(array: Array, step: Json) -> Cells:
    op, axis = step["op"], array.dims.index(step["dim"])
    cells = np.moveaxis(array.cells, axis, 0)
    direction = slice(None, None, -1 if op == "bfill" or step.get("reverse") else 1)
    if op in ("cummax", "cummin"):
        out = _extreme(cells, np.greater if op == "cummax" else np.less)
    elif op in ("ffill", "bfill"):
        out = _fill(cells[direction], step.get("limit") or len(cells))[direction]
    elif cells.dtype.kind == "f":
        out = _float_sum(cells, array.chunks[axis], array.origin[axis], step, direction)
    else:
        out = _integer_sum(cells[direction])[direction]
    return np.moveaxis(out, 0, axis)


def _extreme(cells: Cells, beats: np.ufunc) -> Cells:
    out = cells.copy()
    for at in range(1, len(out)):
        best = out[at - 1]
        out[at] = np.where(beats(cells[at], best) | np.isnan(best), cells[at], best)
    return out


def _fill(cells: Cells, limit: int) -> Cells:
    out, last, age = cells.copy(), cells[0], np.zeros(cells.shape[1:], int)
    for at in range(1, len(out)):
        missing = np.isnan(cells[at])
        last, age = np.where(missing, last, cells[at]), np.where(missing, age + 1, 0)
        out[at] = np.where(age <= limit, last, cells[at])
    return out


def _integer_sum(cells: Cells) -> Cells:
    dtype = np.dtype("uint64" if cells.dtype.kind == "u" else "int64")
    exact = np.cumsum(cells.astype(dtype).astype(object), axis=0)
    if exact.min() < np.iinfo(dtype).min or exact.max() > np.iinfo(dtype).max:
        raise Overflow
    return exact.astype(dtype)


def _float_sum(cells: Cells, chunk: int, origin: int, step: Json, direction: slice) -> Cells:
    rule, missing = step.get("missing", "skip"), np.isnan(cells)
    terms = cells if rule == "propagate" else np.where(missing, 0.0, cells)
    sums = tree_sum(terms, chunk, origin, step.get("reverse", False))
    if rule == "skip":
        sums[np.logical_and.accumulate(missing[direction], axis=0)[direction]] = np.nan
    elif rule == "keep":
        sums[missing] = np.nan
    return sums.astype(step.get("dtype") or cells.dtype)


def _smooth(array: Array, step: Json) -> Cells:
    a, b = sorted(array.dims.index(dim) for dim in step["dims"])
    wraps = {array.dims.index(dim) for dim in step.get("periodic", [])}
    centre = step.get("center_weight", 1.0)
    taps = [(a, -1, 1.0), (b, -1, 1.0), (a, 0, centre), (b, 1, 1.0), (a, 1, 1.0)]
    cells = array.cells
    dtype = cells.dtype if cells.dtype.kind == "f" else np.dtype("float64")
    for _ in range(step.get("passes", 1)):
        wide = cells.astype("float64")
        total, weights = np.zeros_like(wide), np.zeros_like(wide)
        for axis, offset, weight in taps:
            tap = np.roll(wide, -offset, axis)
            if offset and axis not in wraps:
                np.moveaxis(tap, axis, 0)[0 if offset < 0 else -1] = np.nan
            total = np.where(np.isnan(tap), total, total + weight * tap)
            weights = np.where(np.isnan(tap), weights, weights + weight)
        cells = np.where(np.isnan(wide), np.nan, total / weights).astype(dtype)
    return cells
