"""Rolling windows, differences and stencils."""

import math
from dataclasses import replace
from functools import reduce
from typing import Any

import numpy as np

from history.log import Json
from history.reference.array import Array, Cells, require, select
from history.reference.elementwise import with_gaps
from history.reference.scans import extreme

EDGES: dict[str, dict[str, Any]] = {
    "zero": {},
    "nearest": {"mode": "edge"},
    "mirror_about_cell": {"mode": "reflect"},
    "mirror_about_edge": {"mode": "symmetric"},
    "periodic": {"mode": "wrap"},
    "missing": {"constant_values": np.nan},
}
"""As arguments of `numpy.pad`. Where two edges meet, the later rule wins."""
_NANOSECONDS = {"D": 86400e9, "h": 3600e9, "s": 1e9}


def window(array: Array, step: Json) -> Cells:
    """Any step that works in float64, and rounds once."""
    others = {"rolling": _rolling, "stencil": _stencil, "differentiate": _gradient}
    compute = (others | {"rolling_var": _variance, "rolling_std": _variance})[step["op"]]
    dtype = array.cells.dtype if array.cells.dtype.kind == "f" else np.dtype("float64")
    return compute(replace(array, cells=array.cells.astype("float64")), step).astype(dtype)


def _padded(array: Array, dim: str, widths: tuple[int, int], edge: str) -> Array:
    require(edge != "periodic" or dim not in array.cut, "a cut dimension cannot wrap")
    axis = array.axis(dim)
    sides = [widths if other == axis else (0, 0) for other in range(array.cells.ndim)]
    return replace(array, cells=np.pad(array.cells, sides, **EDGES[edge]))


def _rolling(array: Array, step: Json) -> Cells:
    n, fold, axis = step["window"], step["fold"], array.axis(step["dim"])
    require((step.get("min_periods") or n) <= n, "the window is too short")
    before = n // 2 if step.get("center") else n - 1
    edge = "periodic" if step.get("periodic") else "missing"
    cells = np.moveaxis(_padded(array, step["dim"], (before, n - 1 - before), edge).cells, axis, 0)
    out = []
    for at in range(len(cells) - n + 1):
        values = cells[at : at + n]
        count, terms = np.sum(~np.isnan(values), axis=0), np.where(np.isnan(values), 0.0, values)
        split, zero = n - (at - before) % n, np.zeros(values.shape[1:])
        total = sum(terms[:split][::-1], zero) + sum(terms[split:], zero)
        best = extreme(values, np.less if fold == "min" else np.greater)[-1]
        result = {"sum": total, "mean": total / count, "count": count}.get(fold, best)
        out.append(np.where(count >= (step.get("min_periods") or n), result, np.nan))
    return np.stack(out, axis)


def _stencil(array: Array, step: Json) -> Cells:
    padded, sides = array, dict(zip(step["dims"], step["shape"], strict=True))
    edges = zip(step["dims"], step["edges"], strict=True)
    for dim, edge in sorted(edges, key=lambda pair: list(EDGES).index(pair[1])):
        padded = _padded(padded, dim, (sides[dim] // 2, sides[dim] // 2), edge)
    weights = np.reshape(step["weights"], step["shape"])
    weights = weights.transpose(np.argsort([array.axis(dim) for dim in step["dims"]]).tolist())
    weights = weights.reshape([sides.get(dim, 1) for dim in array.dims])
    rule = step.get("missing") or ("rescale" if step.get("skipna") else "propagate")
    require(rule != "propagate" or not step.get("skipna"), "skipna and missing disagree")
    require(rule != "rescale" or weights.min() >= 0 or weights.max() <= 0, "mixed signs")
    total, present, whole = np.zeros(array.cells.shape), np.zeros(array.cells.shape), 0.0
    for at in np.argwhere(weights):
        weight, tap = weights[tuple(at)], padded.cells[tuple(map(slice, at, at + total.shape))]
        if rule == "center":
            tap = np.where(np.isnan(tap), array.cells, tap)
        skipped = np.isnan(tap) & (rule != "propagate")
        total = np.where(skipped, total, total + weight * tap)
        present, whole = np.where(skipped, present, present + weight), whole + weight
    if rule == "rescale":
        total = np.where(present == whole, total, total / present * whole)
    return np.where(np.isnan(array.cells) & (rule != "propagate"), np.nan, total)


def _joined(earlier: Cells, later: Cells) -> Cells:
    """Each has a count, a first value, and the sums of the distances from it and their squares."""
    (n0, p0, s0, q0), (n1, p1, s1, q1) = earlier, later
    first = np.where(n0 > 0, p0, p1)
    distance = np.where(n1 > 0, p1 - first, 0.0)
    moved = s1 + n1 * distance
    return np.stack([n0 + n1, first, s0 + moved, q0 + (q1 + distance * (s1 + moved))])


def _variance(array: Array, step: Json) -> Cells:
    windows = sorted(step["windows"], key=lambda it: array.axis(it["dim"]))
    padded, sides, before = array, [1] * array.cells.ndim, 0
    for it in windows:
        n = sides[array.axis(it["dim"])] = it["window"]
        before = n // 2 if it.get("center") else n - 1
        edge = "periodic" if it.get("periodic") else "missing"
        padded = _padded(padded, it["dim"], (before, n - 1 - before), edge)
    least, ddof = step.get("min_periods") or math.prod(sides), step.get("ddof", 0)
    require(least <= math.prod(sides), "the window is too short")
    x, shape = padded.cells, array.cells.shape
    zero = np.where(np.isinf(x), np.nan, 0.0)
    runs = np.stack([~np.isnan(x), np.where(np.isnan(x), 0.0, x), zero, zero])
    taps = [runs[:, *map(slice, at, np.add(at, shape))] for at in np.ndindex(*sides)]
    empty, n, axis = np.zeros((4, *shape)), windows[-1]["window"], array.axis(windows[-1]["dim"])
    if len(windows) > 1:
        whole = reduce(_joined, [reduce(_joined, taps[at::n], empty) for at in range(n)], empty)
    else:
        in_first_block = n - (np.indices(shape)[axis] - before) % n
        early = late = empty
        for at in range(n):
            back = n - 1 - at
            early = np.where(back < in_first_block, _joined(taps[back], early), early)
            late = np.where(at >= in_first_block, _joined(late, taps[at]), late)
        whole = _joined(early, late)
    count, _, total, squares = whole
    variance = np.maximum(squares - total * (total / count), 0.0) / (count - ddof)
    variance = np.where((count >= least) & (count > ddof), variance, np.nan)
    return np.asarray(np.sqrt(variance) if step["op"] == "rolling_std" else variance)


def _gradient(array: Array, step: Json) -> Cells:
    dim, order, unit = step["coord"], step.get("edge_order", 1), step.get("datetime_unit")
    is_part = dim in array.parts and dim not in array.dims
    x = array.parts[dim].astype("float64") if is_part else array.positions(dim)
    require(len(x) > order, "there are too few cells")
    if dim == "t" and dim in array.coords:
        x = (x - x[0]) * _NANOSECONDS["D"] / _NANOSECONDS[unit or "s"]
    axis = array.axis("t" if is_part else dim)
    return np.asarray(np.gradient(array.cells, x, axis=axis, edge_order=order))


def shift(array: Array, step: Json) -> Cells:
    by, fill, axis = step["by"], step.get("fill_value"), array.axis(step["dim"])
    cells = np.roll(with_gaps(array.cells) if fill is None else array.cells, by, axis)
    empty = slice(by) if by >= 0 else slice(by, None)
    np.moveaxis(cells, axis, 0)[empty] = np.nan if fill is None else fill
    return cells


def diff(array: Array, step: Json) -> Array:
    for _ in range(step.get("n", 1)):
        kept = {"stop": -1} if step.get("label") == "lower" else {"start": 1}
        frame = select(array, {"op": "isel", "ranges": {step["dim"]: kept}})
        array = replace(frame, cells=np.diff(array.cells, axis=array.axis(step["dim"])))
    return array


def smooth(array: Array, step: Json) -> Cells:
    require(array.cut.isdisjoint(step.get("periodic", [])), "a cut dimension cannot wrap")
    a, b = sorted(array.axis(dim) for dim in step["dims"])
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
