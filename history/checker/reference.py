"""docs/operations.md and appends.md in NumPy, on whole arrays. Only a float sum sees chunks."""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from history.log import Json, times_of

Cells = NDArray[Any]


class Overflow(Exception):
    """An integer sum does not fit, so the job must fail."""


@dataclass(frozen=True)
class Array:
    cells: Cells
    dims: list[str]
    chunks: list[int]
    origin: list[int]
    times: Cells | None = None


def apply(array: Array, step: Json) -> Array:
    if step["op"] in ("isel", "sel"):
        return _select(array, step)
    with np.errstate(all="ignore"):
        cells = _smooth(array, step) if step["op"] == "smooth" else _scan(array, step)
    if cells.dtype.kind == "f":
        cells = np.where(np.isnan(cells), cells.dtype.type("nan"), cells)
    return replace(array, cells=cells)


def place(base: Array, request: Json) -> list[list[int]] | None:
    """The box that an append or a region write fills, or None if it must be refused."""
    lengths, dim = base.cells.shape, request.get("append_dim")
    box = {name: [0, length] for name, length in zip(base.dims, lengths, strict=True)}
    times = times_of(request.get("labels"))
    if dim:
        box[dim] = [box[dim][1], box[dim][1] + request["shape"][base.dims.index(dim)]]
        if dim == "t" and base.times is not None and (times is None or times[0] <= base.times[-1]):
            return None
    elif request["region"] != "auto":
        box |= request["region"]
        if any(stop > length for (_, stop), length in zip(box.values(), lengths, strict=True)):
            return None
    elif base.times is not None and times is not None:
        start = int(np.searchsorted(base.times, times[0]))
        box["t"] = [start, start + len(times)]
        if not np.array_equal(base.times[start : start + len(times)], times):
            return None
    fits = [stop - start for start, stop in box.values()] == request["shape"]
    return list(box.values()) if fits and request["dtype"] == base.cells.dtype.name else None


def write(base: Array, request: Json, sent: bytes) -> Array | None:
    if (box := place(base, request)) is None:
        return None
    growth = [(0, max(stop - n, 0)) for (_, stop), n in zip(box, base.cells.shape, strict=True)]
    cells, times = np.pad(base.cells, growth), base.times
    new = np.frombuffer(sent, cells.dtype).reshape(request["shape"])
    cells[tuple(slice(*side) for side in box)] = new
    added = times_of(request.get("labels")) if request.get("append_dim") == "t" else None
    if times is not None and added is not None:
        times = np.concatenate([times, added])
    return replace(base, cells=cells, times=times)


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
    box: list[slice | int] = []
    origin = []
    for dim, length, first in zip(array.dims, array.cells.shape, array.origin, strict=True):
        bounds = step["ranges"].get(dim, {})
        if isinstance(bounds, int):
            box.append(bounds)
            continue
        start, stop = bounds.get("start"), bounds.get("stop")
        if bounds and step["op"] == "sel":  # The recorder labels cells with their grid positions.
            labels = first + np.arange(length)
            start, stop = int(np.sum(labels < start)), int(np.sum(labels <= stop))
        start, stop, _ = slice(start, stop).indices(length)
        box.append(slice(start, stop))
        origin.append(first + start)
    kept = [axis for axis, side in enumerate(box) if isinstance(side, slice)]
    dims, chunks = [array.dims[axis] for axis in kept], [array.chunks[axis] for axis in kept]
    times = array.times[box[0]] if array.times is not None and "t" in dims else None
    return Array(array.cells[tuple(box)], dims, chunks, origin, times)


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
