"""Differences, integrals, interpolation and convolution."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from ..primitives.cells import each_cell
from ..primitives.python import refuse
from ..primitives.whole import along, counted, floating, ordering, reduced
from ..versions import version
from .order import place_in


@version("numpy.diff")
def _diff(a: Any, n: Any = 1, axis: Any = -1, prepend: Any = None, append: Any = None) -> Any:
    cells = np.moveaxis(a, axis, -1)
    if prepend is not None:
        cells = np.concatenate((_end(prepend, cells, axis), cells), -1)
    if append is not None:
        cells = np.concatenate((cells, _end(append, cells, axis)), -1)
    for _ in (0,) * (n - 1):
        cells = _step(cells)
    return np.moveaxis(_step(cells) if n else cells, -1, axis)


def _end(given: Any, cells: Any, axis: Any) -> Any:
    if np.ndim(given):
        return np.moveaxis(given, axis, -1)
    return np.broadcast_to(given, (*cells.shape[:-1], 1))


def _step(cells: Any) -> Any:
    return (np.not_equal if cells.dtype == bool else np.subtract)(cells[..., 1:], cells[..., :-1])


@version("numpy.ediff1d")
def _ediff1d(ary: Any, to_end: Any = None, to_begin: Any = None) -> Any:
    steps = np.diff(np.ravel(ary))
    parts = [np.ravel(it) for it in (to_begin, steps, to_end) if it is not None]
    return np.concatenate(parts, dtype=steps.dtype)


@version("numpy.gradient")
def _gradient(f: Any, *varargs: Any, axis: Any = None, edge_order: Any = 1) -> Any:
    cells = np.asarray(f)
    axes = tuple(range(cells.ndim)) if axis is None else axis if np.ndim(axis) else (axis,)
    spacings = varargs if len(varargs) > 1 else (varargs or (1.0,)) * len(axes)
    results = [
        along(lambda line: _slopes(line, spacing, edge_order), cells, own)  # noqa: B023
        for own, spacing in zip(axes, spacings, strict=True)
    ]
    return tuple(results) if len(results) > 1 else results[0]


def _slopes(line: Any, spacing: Any, edge_order: Any) -> Any:
    """Those of the parabola through each cell and its neighbours."""
    count, y = len(line), np.float64(line)
    if count <= edge_order or (np.ndim(spacing) and len(spacing) != count):
        raise ValueError("gradient needs more cells than its order, and a position for each")
    steps = np.float64(np.diff(spacing) if np.ndim(spacing) else np.full(count - 1, spacing))
    slopes = np.zeros(count, floating(line))
    if np.ndim(spacing) and np.any(steps != steps[0]):
        a, b = steps[:-1], steps[1:]
        slopes[1:-1] = (a * a * y[2:] + (b * b - a * a) * y[1:-1] - b * b * y[:-2]) / (
            a * b * (a + b)
        )
    else:
        slopes[1:-1] = (y[2:] - y[:-2]) / (2 * steps[0])
    slopes[0] = _end_slope(y, steps, edge_order)
    slopes[-1] = -_end_slope(y[::-1], steps[::-1], edge_order)
    return slopes


def _end_slope(y: Any, steps: Any, order: Any) -> Any:
    first = (y[1] - y[0]) / steps[0]
    if order == 1:
        return first
    return first - steps[0] * ((y[2] - y[1]) / steps[1] - first) / (steps[0] + steps[1])


def _over_areas(run: Any, work: Any, y: Any, x: Any, dx: Any, axis: Any) -> Any:
    if x is None:
        return run(lambda it: work(dx * (it[1:] + it[:-1]) / 2.0), np.asarray(y), axis)
    both = (np.asarray(y), np.asarray(x))
    return run(lambda it, at: work(np.diff(at) * (it[1:] + it[:-1]) / 2.0), both, axis)


@version("numpy.trapezoid", "numpy.trapz", "scipy.integrate.trapezoid")
def _trapezoid(y: Any, x: Any = None, dx: Any = 1.0, axis: Any = -1) -> Any:
    return _over_areas(reduced, np.sum, y, x, dx, axis)


@version("scipy.integrate.cumulative_trapezoid")
def _running_trapezoid(
    y: Any, x: Any = None, dx: Any = 1.0, axis: Any = -1, initial: Any = None
) -> Any:
    if initial is not None and initial != 0:
        raise ValueError("initial must be None or 0")

    def running(areas: Any) -> Any:
        totals = np.cumsum(areas)
        return totals if initial is None else np.insert(totals, 0, 0)

    return _over_areas(along, running, y, x, dx, axis)


@version("numpy.interp")
def _interp(
    x: Any, xp: Any, fp: Any, left: Any = None, right: Any = None, period: Any = None
) -> Any:
    xs, ys = np.asarray(xp, float), np.asarray(fp, float)
    if len(xs) == 0 or len(xs) != len(ys):
        raise ValueError("interp needs points, and a value for each")
    if period is not None:
        whole = abs(period)
        order = ordering(xs % whole)
        xs, ys = (xs % whole)[order], ys[order]
        around = np.concatenate((xs[-1:] - whole, xs, xs[:1] + whole))
        return np.interp(
            np.asarray(x, float) % whole, around, np.concatenate((ys[-1:], ys, ys[:1]))
        )

    def value(at: Any) -> Any:
        if np.isnan(at) and len(xs) > 1:
            return at
        if at > xs[-1]:
            return ys[-1] if right is None else np.float64(right)
        if at < xs[0]:
            return ys[0] if left is None else np.float64(left)
        low = max(place_in(xs, at, True) - 1, np.int64(0))
        if low == len(xs) - 1 or xs[low] == at:
            return ys[low]
        slope = (ys[low + 1] - ys[low]) / (xs[low + 1] - xs[low])
        result = slope * (at - xs[low]) + ys[low]
        if np.isnan(result):
            # From an infinite end, the other may still give a value.
            result = slope * (at - xs[low + 1]) + ys[low + 1]
        return ys[low] if np.isnan(result) and ys[low] == ys[low + 1] else result

    return each_cell(value, np.asarray(x, float))


@dataclass
class Interpolator:
    x: Any
    y: Any
    kind: Any
    is_bounded: Any
    #: Below and above, or else `None` to go on beyond the ends.
    fills: Any

    def __call__(self, x: Any) -> Any:
        at = np.asarray(x)
        is_below, is_above = at < self.x[0], at > self.x[-1]
        if self.is_bounded and np.any(is_below | is_above):
            raise ValueError("a value is outside the range of interpolation")
        if self.kind == "nearest":
            result = self.y[np.searchsorted(self.x[1:] / 2 + self.x[:-1] / 2, at)]
        elif self.fills is not None and self.y.dtype == float and self.x.dtype in (float, int):
            # As in SciPy. At one of the points this gives its value, even beside a NaN.
            result = np.interp(at, self.x, self.y)
        else:
            high = np.clip(np.searchsorted(self.x, at), 1, len(self.x) - 1)
            slope = (self.y[high] - self.y[high - 1]) / (self.x[high] - self.x[high - 1])
            result = slope * (at - self.x[high - 1]) + self.y[high - 1]
        if self.fills is None:
            return result
        below, above = result.dtype.type(self.fills[0]), result.dtype.type(self.fills[1])
        return np.where(is_below, below, np.where(is_above, above, result))


@version("scipy.interpolate.interp1d")
def _interp1d(
    x: Any,
    y: Any,
    kind: Any = "linear",
    *,
    axis: Any = -1,
    copy: Any = True,
    bounds_error: Any = None,
    fill_value: Any = np.nan,
    assume_sorted: Any = False,
) -> Any:
    if kind not in ("linear", "nearest") or np.ndim(y) != 1:
        refuse("splines, or values in several dimensions")
    if len(x) != len(y) or len(x) == 0:
        raise ValueError("interp1d needs points, and a value for each")
    order = counted(len(x)) if assume_sorted else ordering(np.asarray(x))
    xs, ys = np.asarray(x)[order], np.asarray(y, floating(np.asarray(y)))[order]
    if isinstance(fill_value, str):
        return Interpolator(xs, ys, kind, False, None)
    fills = fill_value if isinstance(fill_value, tuple) else (fill_value, fill_value)
    return Interpolator(xs, ys, kind, bounds_error is None or bounds_error, fills)


def convolved(a: Any, v: Any, first: Any, count: Any) -> Any:
    """Some cells of the full convolution."""
    a, v = np.atleast_1d(a), np.atleast_1d(v)
    if a.ndim != 1 or v.ndim != 1:
        refuse("arrays of several dimensions")
    if len(a) == 0 or len(v) == 0:
        raise ValueError("an empty array cannot be convolved")
    result = np.zeros(count, np.result_type(a, v))
    for place in range(first, first + count):
        total = np.float64(0) if result.dtype.kind == "f" else np.int64(0)
        for own in range(max(place - len(a) + 1, 0), min(place + 1, len(v))):
            total += total.dtype.type(a[place - own]) * v[own]
        result[place - first] = total.astype(result.dtype)
    return result


def _part(a: Any, v: Any, mode: Any, same: Any) -> Any:
    """`same` is the first cell and the length of that mode."""
    shorter, longer = min(len(a), len(v)), max(len(a), len(v))
    parts = {
        "full": (0, shorter + longer - 1),
        "valid": (shorter - 1, longer - shorter + 1),
        "same": same,
    }
    return convolved(a, v, *parts[mode])


@version("numpy.convolve")
def _convolve(a: Any, v: Any, mode: Any = "full") -> Any:
    return _part(a, v, mode, ((min(len(a), len(v)) - 1) // 2, max(len(a), len(v))))


@version("numpy.correlate")
def _correlate(a: Any, v: Any, mode: Any = "valid") -> Any:
    first = (len(v) - 1) // 2 if len(a) >= len(v) else len(a) // 2
    return _part(a, np.asarray(v)[::-1], mode, (first, max(len(a), len(v))))


@version("scipy.signal.convolve")
def _signal_convolve(in1: Any, in2: Any, mode: Any = "full", method: Any = "auto") -> Any:
    result = _part(in1, in2, mode, ((len(in2) - 1) // 2, len(in1)))
    # A transform spreads a NaN over all its terms.
    if method == "fft" and not (np.isfinite(in1).all() and np.isfinite(in2).all()):
        result[:] = np.nan
    return result


@version("scipy.signal.fftconvolve")
def _fftconvolve(in1: Any, in2: Any, mode: Any = "full") -> Any:
    own = floating(np.asarray(in1), np.asarray(in2))
    return _signal_convolve(own(in1), own(in2), mode, "fft")


@version("scipy.signal.correlate")
def _signal_correlate(in1: Any, in2: Any, mode: Any = "full", method: Any = "auto") -> Any:
    return _signal_convolve(in1, np.asarray(in2)[::-1], mode, method)


@version("numpy.unwrap")
def _unwrap(p: Any, *, axis: Any = -1, period: Any = 2 * np.pi) -> Any:
    def unwrap(line: Any) -> Any:
        steps = np.diff(line)
        turns = np.sign(steps) * np.ceil(np.abs(steps) / period - 0.5)
        result = np.array(line)
        result[1:] -= np.cumsum(turns) * period
        return result

    return along(unwrap, np.asarray(p, floating(np.asarray(p))), axis)
