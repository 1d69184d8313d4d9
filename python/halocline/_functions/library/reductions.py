"""Sums, means, extremes and running totals."""

from typing import Any

import numpy as np

from ..primitives.whole import along, floating, reduced
from ..versions import version


def _total_type(line: Any, dtype: Any) -> Any:
    if dtype is not None:
        return np.dtype(dtype).type
    return {"f": line.dtype.type, "u": np.uint64}.get(line.dtype.kind, np.int64)


def _wide(type: Any) -> Any:
    return np.float64 if np.dtype(type).kind == "f" else np.int64


def _folded(line: Any, dtype: Any, combine: Any, first: Any) -> Any:
    own = _total_type(line, dtype)
    total = _wide(own)(first)
    for value in line:
        total = combine(total, _wide(own)(own(value)))
    return own(total)


def _zeroed(a: Any, fill: Any) -> Any:
    return np.where(np.isnan(a), np.asarray(a).dtype.type(fill), a)


@version("numpy.sum", "ndarray.sum")
def _sum(
    a: Any, axis: Any = None, dtype: Any = None, *, keepdims: Any = False, where: Any = None
) -> Any:
    if where is not None:
        return _sum(np.where(where, a, np.asarray(a).dtype.type(0)), axis, dtype, keepdims=keepdims)
    return reduced(lambda line: _folded(line, dtype, np.add, 0), np.asarray(a), axis, keepdims)


@version("numpy.prod", "ndarray.prod")
def _prod(a: Any, axis: Any = None, dtype: Any = None, *, keepdims: Any = False) -> Any:
    return reduced(lambda line: _folded(line, dtype, np.multiply, 1), np.asarray(a), axis, keepdims)


@version("numpy.nansum")
def _nansum(a: Any, axis: Any = None, dtype: Any = None, *, keepdims: Any = False) -> Any:
    return _sum(_zeroed(a, 0), axis, dtype, keepdims=keepdims)


@version("numpy.nanprod")
def _nanprod(a: Any, axis: Any = None, dtype: Any = None, *, keepdims: Any = False) -> Any:
    return _prod(_zeroed(a, 1), axis, dtype, keepdims=keepdims)


@version("numpy.count_nonzero")
def _count_nonzero(a: Any, axis: Any = None, *, keepdims: Any = False) -> Any:
    return _sum(np.not_equal(a, 0), axis, keepdims=keepdims)


def line_mean(line: Any, skips: Any = False) -> Any:
    """In float64, with the number of values."""
    total, count = np.float64(0), 0 if skips else len(line)
    for value in line:
        if not (skips and np.isnan(value)):
            total += value
            if skips:
                count += 1
    return total / count, count


def line_variance(line: Any, ddof: Any, skips: Any = False) -> Any:
    mean, count = line_mean(line, skips)
    total = np.float64(0)
    for value in line:
        if not (skips and np.isnan(value)):
            total += (value - mean) ** 2
    if skips and line.dtype.kind == "f" and count <= ddof:
        return np.float64(np.nan)
    return total / max(count - ddof, 0)


def _moment(work: Any, a: Any, axis: Any, dtype: Any, keepdims: Any) -> Any:
    own = floating(np.asarray(a)) if dtype is None else np.dtype(dtype).type
    return reduced(lambda line: own(work(line)), np.asarray(a), axis, keepdims)


@version("numpy.mean", "ndarray.mean")
def _mean(
    a: Any, axis: Any = None, dtype: Any = None, *, keepdims: Any = False, where: Any = None
) -> Any:
    if where is not None:
        count = _sum(np.broadcast_to(where, np.shape(a)), axis, keepdims=keepdims)
        total = _sum(a, axis, float, keepdims=keepdims, where=where)
        return np.asarray(total / count, floating(np.asarray(a)) if dtype is None else dtype)
    return _moment(lambda line: line_mean(line)[0], a, axis, dtype, keepdims)


@version("numpy.nanmean")
def _nanmean(a: Any, axis: Any = None, dtype: Any = None, *, keepdims: Any = False) -> Any:
    return _moment(lambda line: line_mean(line, True)[0], a, axis, dtype, keepdims)


@version("numpy.var", "ndarray.var")
def _var(
    a: Any, axis: Any = None, dtype: Any = None, *, ddof: Any = 0, keepdims: Any = False
) -> Any:
    return _moment(lambda line: line_variance(line, ddof), a, axis, dtype, keepdims)


@version("numpy.nanvar")
def _nanvar(
    a: Any, axis: Any = None, dtype: Any = None, *, ddof: Any = 0, keepdims: Any = False
) -> Any:
    return _moment(lambda line: line_variance(line, ddof, True), a, axis, dtype, keepdims)


@version("numpy.std", "ndarray.std")
def _std(
    a: Any, axis: Any = None, dtype: Any = None, *, ddof: Any = 0, keepdims: Any = False
) -> Any:
    return _moment(lambda line: np.sqrt(line_variance(line, ddof)), a, axis, dtype, keepdims)


@version("numpy.nanstd")
def _nanstd(
    a: Any, axis: Any = None, dtype: Any = None, *, ddof: Any = 0, keepdims: Any = False
) -> Any:
    return _moment(lambda line: np.sqrt(line_variance(line, ddof, True)), a, axis, dtype, keepdims)


@version("numpy.average")
def _average(a: Any, axis: Any = None, weights: Any = None, *, keepdims: Any = False) -> Any:
    if weights is None:
        return _mean(a, axis, keepdims=keepdims)

    def average(line: Any, own: Any) -> Any:
        if len(line) != len(own):
            raise ValueError("the weights and the values differ in length")
        total = np.sum(own, dtype=float)
        if total == 0:
            raise ZeroDivisionError("the weights add up to zero")
        return floating(line, own)(np.sum(line * np.float64(own)) / total)

    return reduced(average, (np.asarray(a), np.asarray(weights)), axis, keepdims)


def _extreme(combine: Any, a: Any, axis: Any, keepdims: Any, initial: Any = None) -> Any:
    def extreme(line: Any) -> Any:
        if initial is None and len(line) == 0:
            raise ValueError("an empty array has no least or greatest value")
        best = line[0] if initial is None else line.dtype.type(initial)
        for value in line:
            best = combine(best, value)
        return best

    return reduced(extreme, np.asarray(a), axis, keepdims)


@version("numpy.min", "numpy.amin", "ndarray.min")
def _min(a: Any, axis: Any = None, *, keepdims: Any = False, initial: Any = None) -> Any:
    return _extreme(np.minimum, a, axis, keepdims, initial)


@version("numpy.max", "numpy.amax", "ndarray.max")
def _max(a: Any, axis: Any = None, *, keepdims: Any = False, initial: Any = None) -> Any:
    return _extreme(np.maximum, a, axis, keepdims, initial)


@version("numpy.nanmin")
def _nanmin(a: Any, axis: Any = None, *, keepdims: Any = False, initial: Any = None) -> Any:
    return _extreme(np.fmin, a, axis, keepdims, initial)


@version("numpy.nanmax")
def _nanmax(a: Any, axis: Any = None, *, keepdims: Any = False, initial: Any = None) -> Any:
    return _extreme(np.fmax, a, axis, keepdims, initial)


@version("numpy.ptp", "ndarray.ptp")
def _ptp(a: Any, axis: Any = None, *, keepdims: Any = False) -> Any:
    return _max(a, axis, keepdims=keepdims) - _min(a, axis, keepdims=keepdims)


def _place(is_better: Any, skips: Any, a: Any, axis: Any, keepdims: Any) -> Any:
    def place(line: Any) -> Any:
        if len(line) == 0:
            raise ValueError("an empty array has no least or greatest value")
        found, best = 0, line[0]
        for place, value in enumerate(line):
            is_missing, was_missing = np.isnan(value), np.isnan(best)
            wins = was_missing & ~is_missing if skips else is_missing & ~was_missing
            if is_better(value, best) | wins:
                found, best = place, value
        if skips and np.isnan(best):
            raise ValueError("all values are NaN")
        return np.int64(found)

    return reduced(place, np.asarray(a), axis, keepdims)


@version("numpy.argmin", "ndarray.argmin")
def _argmin(a: Any, axis: Any = None, *, keepdims: Any = False) -> Any:
    return _place(np.less, False, a, axis, keepdims)


@version("numpy.argmax", "ndarray.argmax")
def _argmax(a: Any, axis: Any = None, *, keepdims: Any = False) -> Any:
    return _place(np.greater, False, a, axis, keepdims)


@version("numpy.nanargmin")
def _nanargmin(a: Any, axis: Any = None, *, keepdims: Any = False) -> Any:
    return _place(np.less, True, a, axis, keepdims)


@version("numpy.nanargmax")
def _nanargmax(a: Any, axis: Any = None, *, keepdims: Any = False) -> Any:
    return _place(np.greater, True, a, axis, keepdims)


@version("numpy.any", "ndarray.any")
def _any(a: Any, axis: Any = None, *, keepdims: Any = False) -> Any:
    return _extreme(np.logical_or, np.asarray(a, bool), axis, keepdims, False)


@version("numpy.all", "ndarray.all")
def _all(a: Any, axis: Any = None, *, keepdims: Any = False) -> Any:
    return _extreme(np.logical_and, np.asarray(a, bool), axis, keepdims, True)


def _running(combine: Any, a: Any, axis: Any, dtype: Any) -> Any:
    """In the result's own type, as NumPy's are."""

    def running(line: Any) -> Any:
        result = np.zeros(len(line), dtype)
        total = result.dtype.type(0)
        for place, value in enumerate(line):
            own = result.dtype.type(value)
            total = combine(total, own) if place else own
            result[place] = total
        return result

    return along(running, np.asarray(a), axis)


@version("numpy.cumsum", "ndarray.cumsum")
def _cumsum(a: Any, axis: Any = None, dtype: Any = None) -> Any:
    return _running(np.add, a, axis, _total_type(np.asarray(a), dtype))


@version("numpy.cumprod", "ndarray.cumprod")
def _cumprod(a: Any, axis: Any = None, dtype: Any = None) -> Any:
    return _running(np.multiply, a, axis, _total_type(np.asarray(a), dtype))


@version("numpy.nancumsum")
def _nancumsum(a: Any, axis: Any = None, dtype: Any = None) -> Any:
    return _cumsum(_zeroed(a, 0), axis, dtype)


@version("numpy.nancumprod")
def _nancumprod(a: Any, axis: Any = None, dtype: Any = None) -> Any:
    return _cumprod(_zeroed(a, 1), axis, dtype)


# Bottleneck's have the same meanings.
for _name in ("sum", "mean", "var", "std", "min", "max", "argmin", "argmax"):
    version(f"bottleneck.nan{_name}")(globals()[f"_nan{_name}"])


def _register_methods(name: str, reduction: Any, running: Any = None) -> None:
    """A ufunc's `reduce` and `accumulate`."""
    combine = getattr(np, name)

    @version(f"numpy.{name}.reduce")
    def reduce(array: Any, axis: Any = 0) -> Any:
        return reduction(array, axis)

    @version(f"numpy.{name}.accumulate")
    def accumulate(array: Any, axis: Any = 0) -> Any:
        if running is not None:
            return running(array, axis)
        return _running(combine, array, axis, combine(array, array).dtype)


_register_methods("add", _sum, _cumsum)
_register_methods("multiply", _prod, _cumprod)
_register_methods("minimum", _min)
_register_methods("maximum", _max)
_register_methods("fmin", _nanmin)
_register_methods("fmax", _nanmax)
_register_methods("logical_or", _any)
_register_methods("logical_and", _all)
