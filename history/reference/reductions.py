"""Totals along dimensions, whole or by group."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np

from history.log import Json
from history.reference import dates
from history.reference.array import Array, Cells, Unfit, require, select
from history.reference.scans import extreme, fitted

FOLDS = ("sum", "mean", "min", "max", "count")

_Total = Callable[[Cells, Cells, int, int], Cells]
"""Reduces axis 0, given which of its cells are in the group, its chunk length and its origin."""


def reduce(array: Array, step: Json) -> Array:
    totals = _of_groups_with_cells(array, step)
    name = step.get("by", "") and step["by"].split(".")[1]
    if name not in dates.PERIODS:
        return totals
    labels = dates.every_period(array.coords["t"], name)
    if len(labels) == len(totals.coords["t"]):
        return totals
    lines, own = np.moveaxis(totals.cells, totals.axis("t"), 0), totals.cells.dtype
    dtype = np.dtype(float) if own.kind == "b" else np.result_type(own, np.float32)
    cells = np.full((len(labels), *lines.shape[1:]), np.nan, dtype)
    cells[np.isin(labels, totals.coords["t"])] = lines
    cells = np.moveaxis(cells, 0, totals.axis("t"))
    return replace(totals, cells=cells, coords=totals.coords | {"t": labels})


def _of_groups_with_cells(array: Array, step: Json) -> Array:
    op, cells = step["op"], array.cells

    def over(terms: Cells, total: _Total) -> Array:
        return _each_axis(replace(array, cells=terms), step, total)

    if op in ("min", "max"):
        beats = np.less if op == "min" else np.greater
        return over(cells, lambda lines, members, *_: extreme(lines[members], beats)[-1])
    counts = over(~np.isnan(cells), _exact)
    if op == "sum" and cells.dtype.kind != "f":
        require(counts.cells.min() >= (step.get("min_count") or 0), "integers cannot be missing")
        return over(cells, _exact)
    if op == "count":
        return counts
    sums = over(np.where(np.isnan(cells), 0.0, cells.astype("float64")), _rounded).cells
    least = 1 if step.get("min_count") is None else step["min_count"]
    result = sums / counts.cells if op == "mean" else np.where(counts.cells < least, np.nan, sums)
    return replace(counts, cells=result.astype(cells.dtype if cells.dtype.kind == "f" else float))


def _exact(lines: Cells, members: Cells, *_: int) -> Cells:
    sums = fitted(np.asarray(lines[members].astype(object).sum(axis=0), object), lines)
    if sums is None:
        raise Unfit
    return sums


def _rounded(lines: Cells, members: Cells, chunk: int, origin: int) -> Cells:
    """Leaves out the subtrees that have no member. Each would add +0.0 to what is never -0.0."""
    totals = {origin + int(at): lines[at] for at in np.flatnonzero(members)}
    totals = _gather(totals, chunk)
    while len(totals) > 1:
        totals = _gather(totals, 2)
    return np.asarray(*totals.values())


def _gather(totals: dict[int, Any], width: int) -> dict[int, Any]:
    parents: dict[int, Any] = {}
    for at, total in totals.items():
        parents[at // width] = parents.get(at // width, 0.0) + total
    return parents


def _each_axis(array: Array, step: Json, total: _Total) -> Array:
    by = step.get("by")
    dims = step.get("dims") or (["t"] if by else array.dims)
    require(not by or "t" in dims, "the grouped dimension must be reduced")
    # Before any dimension is dropped, since one with the groups' name is refused even if reduced.
    groups = {"t": array.groups(by)} if by else {}
    for dim in sorted(dims, key=array.axis, reverse=True):
        axis = array.axis(dim)
        lines, grid = np.moveaxis(array.cells, axis, 0), (array.chunks[axis], array.origin[axis])
        name, labels = groups.get(dim, (dim, np.zeros(len(lines))))
        totals = [total(lines, labels == label, *grid) for label in np.unique(labels)]
        coords = {other: values for other, values in array.coords.items() if other != dim}
        array = replace(
            array,
            cells=np.stack(totals, axis),
            dims=[name if other == dim else other for other in array.dims],
            coords=coords | ({name: np.unique(labels)} if dim in groups else {}),
            parts={} if dim == "t" else array.parts,
        )
        array = array if dim in groups else select(array, {"op": "isel", "ranges": {dim: 0}})
    return array
