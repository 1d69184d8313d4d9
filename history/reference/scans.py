"""Scans. The helpers work along axis 0."""

import numpy as np

from history.log import Json
from history.reference.array import Array, Cells, Overflow, require

SCANS = ("cumsum", "cummax", "cummin", "ffill", "bfill", "interpolate_na")


def scan(array: Array, step: Json, reset: Cells) -> Cells:
    op, axis = step["op"], array.axis(step["dim"])
    cells = np.moveaxis(array.cells, axis, 0)
    direction = slice(None, None, -1 if op == "bfill" or step.get("reverse") else 1)
    resets = np.moveaxis(np.broadcast_to(reset, array.cells.shape), axis, 0).astype(bool)
    if by := step.get("by"):
        labels = array.groups(by)[1][direction]
        starts = np.append(True, labels[1:] != labels[:-1])
        require(step["dim"] == "t" and starts.sum() == len(set(labels)), "a group is in pieces")
        resets[starts[direction]] = True
    if op in ("cummax", "cummin"):
        out = extreme(cells, np.greater if op == "cummax" else np.less)
    elif op in ("ffill", "bfill"):
        out = _fill(cells[direction], step.get("limit") or len(cells))[direction]
    elif op == "interpolate_na":
        out = _interpolate(cells, array, step)
    elif cells.dtype.kind == "f":
        out = _float_sum(cells, resets, (array.chunks[axis], array.origin[axis]), step)
    else:
        require(not step.get("dtype"), "a sum of integers has one type")
        out = _integer_sum(cells[direction], resets[direction])[direction]
    return np.moveaxis(out, 0, axis)


def _tree(terms: Cells, resets: Cells, chunk: int, origin: int, order: int) -> Cells:
    """The running sums in the documented order."""
    leaves = 1 << ((origin + len(terms) - 1) // chunk).bit_length()
    # Along the last axis lie a sum, and the number of resets in its cells.
    grid = np.zeros((leaves * chunk, *terms.shape[1:], 2))
    grid[origin : origin + len(terms)] += np.stack([terms, resets], axis=-1)
    local = grid[::order].reshape(leaves, chunk, *grid.shape[1:]).copy()
    for at in range(1, chunk):
        local[:, at] = _then(local[:, at - 1], local[:, at])
    levels = [local[:, -1]]
    while len(levels[-1]) > 1:
        levels.append(_then(levels[-1][0::2], levels[-1][1::2]))
    carries = np.zeros_like(levels[-1])
    for totals in reversed(levels[:-1]):
        carries = np.repeat(carries, 2, axis=0)
        carries[1::2] = _then(carries[1::2], totals[0::2])
    sums = _then(carries[:, None], local).reshape(grid.shape)[::order]
    return sums[origin : origin + len(terms), ..., 0]


def _then(earlier: Cells, later: Cells) -> Cells:
    return np.where(later[..., 1:] > 0, later, earlier + later)


def tree_sum(terms: Cells, chunk: int, origin: int, reverse: bool) -> Cells:
    return _tree(terms, np.zeros(terms.shape), chunk, origin, -1 if reverse else 1)


def extreme(cells: Cells, beats: np.ufunc) -> Cells:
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


def _interpolate(cells: Cells, array: Array, step: Json) -> Cells:
    uses_labels, gap = step.get("use_coordinate", True), step.get("max_gap") or np.inf
    has_dates = step["dim"] == "t" and uses_labels and "t" in array.coords
    require(gap == np.inf or isinstance(gap, str) == has_dates, "only dates take a duration")
    if isinstance(gap, str):
        gap = float(gap.removesuffix("D"))
    x = array.positions(step["dim"], uses_labels).reshape(-1, *[1] * (cells.ndim - 1))
    if cells.dtype.kind != "f":
        return cells
    known, limit = np.where(np.isnan(cells), np.nan, x), step.get("limit") or len(cells)
    v0, x0 = (_fill(side, limit) for side in (cells.astype("float64"), known))
    v1, x1 = (_fill(side[::-1], len(cells))[::-1] for side in (cells.astype("float64"), known))
    line = np.where(np.isinf(v0), v0 + v1, (v1 - v0) / (x1 - x0) * (x - x0) + v0)
    return np.where(np.isnan(cells) & (x1 - x0 <= gap), line.astype(cells.dtype), cells)


def fitted(exact: Cells, like: Cells) -> Cells | None:
    """Python integers in the type of the sums of `like`, if they fit."""
    dtype = np.dtype("uint64" if like.dtype.kind == "u" else "int64")
    fits = np.iinfo(dtype).min <= exact.min() and exact.max() <= np.iinfo(dtype).max
    return exact.astype(dtype) if fits else None


def _integer_sum(cells: Cells, resets: Cells) -> Cells:
    exact = cells.astype(object) + 0
    for at in range(1, len(exact)):
        exact[at : at + 1] += np.where(resets[at : at + 1], 0, exact[at - 1 : at])
    if (sums := fitted(exact, cells)) is None:
        raise Overflow
    return sums


def _float_sum(cells: Cells, resets: Cells, grid: tuple[int, int], step: Json) -> Cells:
    rule, missing = step.get("missing", "skip"), np.isnan(cells)
    terms = cells if rule == "propagate" else np.where(missing, 0.0, cells)
    order = -1 if step.get("reverse") else 1
    sums = _tree(terms, resets, *grid, order)
    if rule == "skip":
        sums[_tree(~missing, resets, *grid, order) == 0] = np.nan
    elif rule == "keep":
        sums[missing] = np.nan
    return sums.astype(step.get("dtype") or cells.dtype)
