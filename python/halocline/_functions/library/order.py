"""Sorting, searching, counting by value, ranks and quantiles."""

from typing import Any

import numpy as np

from ..primitives.cells import each_cell
from ..primitives.python import refuse
from ..primitives.whole import along, ascending, counted, floating, ordering, ranked, reduced
from ..versions import version

#: Hyndman and Fan's two constants, for each of their continuous definitions of a quantile.
PLOTTING_POSITIONS = {
    "interpolated_inverted_cdf": (0, 1),
    "hazen": (0.5, 0.5),
    "weibull": (0, 0),
    "median_unbiased": (1 / 3, 1 / 3),
    "normal_unbiased": (3 / 8, 3 / 8),
}


@version("numpy.sort")
def _sort(a: Any, axis: Any = -1, kind: Any = None, *, stable: Any = None) -> Any:
    return along(ascending, np.asarray(a), axis)


@version("ndarray.sort")
def _sort_in_place(a: Any, axis: Any = -1, kind: Any = None, *, stable: Any = None) -> None:
    a[...] = _sort(a, axis)


@version("numpy.argsort", "ndarray.argsort")
def _argsort(a: Any, axis: Any = -1, kind: Any = None, *, stable: Any = None) -> Any:
    return along(ordering, np.asarray(a), axis)


@version("numpy.lexsort")
def _lexsort(keys: Any) -> Any:
    order = np.arange(len(keys[0]))
    for key in keys:
        order[:] = order[ordering(key[order])]
    return order


@version("numpy.extract")
def _extract(condition: Any, arr: Any) -> Any:
    return np.ravel(arr)[np.flatnonzero(condition)]


@version("numpy.partition")
def _partition(a: Any, kth: Any, axis: Any = -1) -> Any:
    """A sorted array is partitioned at every place."""
    return _sort(a, axis)


@version("numpy.argpartition")
def _argpartition(a: Any, kth: Any, axis: Any = -1) -> Any:
    return _argsort(a, axis)


@version("numpy.flatnonzero")
def _flatnonzero(a: Any) -> Any:
    return np.nonzero(np.ravel(a))[0]


@version("numpy.argwhere")
def _argwhere(a: Any) -> Any:
    return np.stack(np.nonzero(a), 1)


def _comes_before(a: Any, b: Any) -> Any:
    return (a < b) | (np.isnan(b) & ~np.isnan(a))


def place_in(line: Any, value: Any, is_right: Any) -> Any:
    """Where a value goes in a sorted line, by bisection."""
    low, high = 0, len(line)
    while low < high:
        middle = (low + high) >> 1
        if (
            not _comes_before(value, line[middle])
            if is_right
            else _comes_before(line[middle], value)
        ):
            low = middle + 1
        else:
            high = middle
    return np.int64(low)


@version("numpy.searchsorted", "ndarray.searchsorted")
def _searchsorted(a: Any, v: Any, side: Any = "left") -> Any:
    line, is_right = np.asarray(a), {"left": False, "right": True}[side]
    return each_cell(lambda it: place_in(line, it, is_right), np.asarray(v))


@version("numpy.digitize")
def _digitize(x: Any, bins: Any, right: Any = False) -> Any:
    edges = np.asarray(bins)
    side: Any = "left" if right else "right"
    if np.all(edges[1:] >= edges[:-1]):
        return np.searchsorted(edges, x, side)
    if not np.all(edges[1:] <= edges[:-1]):
        raise ValueError("the bins must rise or fall")
    return len(edges) - np.searchsorted(edges[::-1], x, side)


def run_starts(line: Any) -> Any:
    """Whether each cell of a sorted line differs from the one before. NaNs are alike."""
    starts = np.ones(len(line), bool)
    starts[1:] = (line[1:] != line[:-1]) & ~np.isnan(line[:-1])
    return starts


def run_lengths(starts: Any) -> Any:
    return np.diff(np.append(np.flatnonzero(starts), len(starts)))


@version("numpy.unique")
def _unique(
    ar: Any, return_index: Any = False, return_inverse: Any = False, return_counts: Any = False
) -> Any:
    cells = np.ravel(ar)
    line, order = ascending(cells), ordering(cells)
    starts = run_starts(line)
    results: Any = (line[starts],)
    if return_index:
        results += (order[starts],)
    if return_inverse:
        inverse = np.zeros(len(line), int)
        inverse[order] = np.cumsum(starts) - 1
        results += (inverse.reshape(np.shape(ar)),)
    if return_counts:
        results += (run_lengths(starts),)
    return results if len(results) > 1 else results[0]


@version("numpy.union1d")
def _union1d(ar1: Any, ar2: Any) -> Any:
    return np.unique(np.append(ar1, ar2))


@version("numpy.intersect1d")
def _intersect1d(ar1: Any, ar2: Any) -> Any:
    own = np.unique(np.asarray(ar1, np.result_type(np.asarray(ar1), np.asarray(ar2))))
    return own[np.isin(own, ar2)]


@version("numpy.setdiff1d")
def _setdiff1d(ar1: Any, ar2: Any) -> Any:
    own = np.unique(ar1)
    return own[~np.isin(own, ar2)]


@version("numpy.bincount")
def _bincount(x: Any, weights: Any = None, minlength: Any = 0) -> Any:
    x = np.asarray(x)
    if np.any(x < 0) or (weights is not None and len(weights) != len(x)):
        raise ValueError("bincount needs numbers that are not negative, and a weight for each")
    length = max(int(np.max(x, initial=0)) + (len(x) > 0), minlength)
    counts = np.zeros(length, int if weights is None else float)
    for place in range(len(x)):
        counts[int(x[place])] += 1 if weights is None else weights[place]
    return counts


@version("numpy.histogram")
def _histogram(
    a: Any, bins: Any = 10, range: Any = None, density: Any = None, weights: Any = None
) -> Any:
    cells = np.ravel(a)
    edges = _edges(cells, bins, range)
    is_inside = _is_inside(cells, edges)
    places = _bin(cells[is_inside], edges)
    own = None if weights is None else np.ravel(weights)[is_inside]
    counts = np.bincount(places, own, len(edges) - 1)
    if density:
        return counts / np.float64(np.diff(edges)) / counts.sum(), edges
    return counts if own is None else counts.astype(own.dtype), edges


@version("numpy.histogram2d")
def _histogram2d(x: Any, y: Any, bins: Any = 10, range: Any = None) -> Any:
    pair = bins if isinstance(bins, (tuple, list)) and len(bins) == 2 else (bins, bins)
    ends = (None, None) if range is None else range
    own = np.asarray(x), np.asarray(y)
    rows, columns = [_edges(*it) for it in zip(own, pair, ends, strict=True)]
    is_inside = _is_inside(own[0], rows) & _is_inside(own[1], columns)
    places = _bin(own[0][is_inside], rows) * (len(columns) - 1) + _bin(own[1][is_inside], columns)
    counts = np.bincount(places, minlength=(len(rows) - 1) * (len(columns) - 1))
    return np.float64(counts).reshape(len(rows) - 1, len(columns) - 1), rows, columns


def _edges(cells: Any, bins: Any, ends: Any) -> Any:
    if isinstance(bins, str):
        refuse("a rule for the bins")
    edges = np.asarray(bins) if np.ndim(bins) else _even_edges(cells, bins, ends)
    if np.any(edges[1:] < edges[:-1]):
        raise ValueError("the bins must rise")
    return edges


def _is_inside(cells: Any, edges: Any) -> Any:
    return (cells >= edges[0]) & (cells <= edges[-1])


def _bin(cells: Any, edges: Any) -> Any:
    return np.minimum(np.searchsorted(edges, cells, "right"), len(edges) - 1) - 1


def _even_edges(cells: Any, count: Any, ends: Any) -> Any:
    if ends is not None:
        low, high = ends
    else:
        low, high = (
            np.array([cells.min(), cells.max()]) if len(cells) else np.array([0, 1], cells.dtype)
        )
    if not (np.isfinite(low) and np.isfinite(high) and low <= high and count > 0):
        raise ValueError("a histogram needs bins, and a finite range")
    spare = 0.5 if low == high else 0.0
    return np.linspace(low - spare, high + spare, count + 1, dtype=floating(cells))


def _line_median(line: Any) -> Any:
    if len(line) == 0 or np.isnan(line).any():
        return floating(line)(np.nan)
    low, high = ranked(line, (len(line) - 1) // 2)
    return floating(line)(low if len(line) % 2 else (np.float64(low) + high) / 2)


def present(line: Any) -> Any:
    return line[~np.isnan(line)] if line.dtype.kind == "f" else line


@version("numpy.median")
def _median(a: Any, axis: Any = None, *, keepdims: Any = False) -> Any:
    return reduced(_line_median, np.asarray(a), axis, keepdims)


@version("numpy.nanmedian", "bottleneck.nanmedian")
def _nanmedian(a: Any, axis: Any = None, *, keepdims: Any = False) -> Any:
    return reduced(lambda line: _line_median(present(line)), np.asarray(a), axis, keepdims)


def _position(count: Any, q: Any, method: Any) -> Any:
    """Where a quantile lies among sorted values."""
    if method in PLOTTING_POSITIONS:
        alpha, beta = PLOTTING_POSITIONS[method]
        return count * q + (alpha + q * (1 - alpha - beta)) - 1
    if method == "inverted_cdf":
        return np.ceil(count * q - 1)
    place = (count - 1) * q
    if method == "midpoint":
        return (np.floor(place) + np.ceil(place)) / 2
    if method not in ("linear", "lower", "higher", "nearest"):
        refuse(f"the method {method}")
    return {"linear": np.positive, "lower": np.floor, "higher": np.ceil, "nearest": np.rint}[
        method
    ](place)


def _line_quantiles(line: Any, q: Any, method: Any, type: Any) -> Any:
    count, has_nan = len(line), np.isnan(line).any()
    cells = ascending(line) if np.ndim(q) else line

    def quantile(q: Any) -> Any:
        if not 0 <= q <= 1:
            raise ValueError("a quantile must be from 0 to 1, and a percentile from 0 to 100")
        if count == 0 or has_nan:
            return type(np.nan)
        place = min(max(_position(count, np.float64(q), method), 0.0), count - 1.0)
        below = int(place)
        low, high = (
            (cells[below], cells[min(below + 1, count - 1)]) if is_sorted else ranked(cells, below)
        )
        share, gap = place - below, np.float64(high) - low
        if share == 0 and method in ("lower", "higher", "nearest", "inverted_cdf"):
            return type(low)
        return type(low + gap * share if share < 0.5 else high - gap * (1 - share))

    is_sorted = np.ndim(q) > 0
    return each_cell(quantile, q)


def _quantiles(a: Any, q: Any, axis: Any, method: Any, keepdims: Any, skips: Any) -> Any:
    is_picked = method in ("lower", "higher", "nearest", "inverted_cdf")
    type = np.asarray(a).dtype.type if is_picked else floating(np.asarray(a), q)

    def quantiles(line: Any) -> Any:
        return _line_quantiles(present(line) if skips else line, q, method, type)

    return reduced(quantiles, np.asarray(a), axis, keepdims)


def _share(percent: Any) -> Any:
    return (percent if np.ndim(percent) == 0 else np.asarray(percent)) / 100


@version("numpy.quantile")
def _quantile(
    a: Any, q: Any, axis: Any = None, *, method: Any = "linear", keepdims: Any = False
) -> Any:
    return _quantiles(a, q, axis, method, keepdims, False)


@version("numpy.nanquantile")
def _nanquantile(
    a: Any, q: Any, axis: Any = None, *, method: Any = "linear", keepdims: Any = False
) -> Any:
    return _quantiles(a, q, axis, method, keepdims, True)


@version("numpy.percentile")
def _percentile(
    a: Any, q: Any, axis: Any = None, *, method: Any = "linear", keepdims: Any = False
) -> Any:
    return _quantiles(a, _share(q), axis, method, keepdims, False)


@version("numpy.nanpercentile")
def _nanpercentile(
    a: Any, q: Any, axis: Any = None, *, method: Any = "linear", keepdims: Any = False
) -> Any:
    return _quantiles(a, _share(q), axis, method, keepdims, True)


def line_ranks(line: Any, method: Any = "average") -> Any:
    """From 1. NaNs come last, and their ranks mean nothing."""
    cells = np.asarray(line)
    order = ordering(cells)
    starts = run_starts(cells[order])
    ranks, places = np.zeros(len(cells)), counted(len(cells)) + 1
    lowest = np.maximum.accumulate(np.where(starts, places, 0))
    dense = np.cumsum(starts)
    highest = lowest + run_lengths(starts)[dense - 1] - 1
    choices = {"min": lowest, "max": highest, "dense": dense, "ordinal": places}
    ranks[order] = (lowest + highest) / 2 if method == "average" else choices[method]
    return ranks


@version("scipy.stats.rankdata")
def _rankdata(
    a: Any, method: Any = "average", *, axis: Any = None, nan_policy: Any = "propagate"
) -> Any:
    def ranks(line: Any) -> Any:
        is_missing = np.isnan(line)
        if nan_policy == "raise" and is_missing.any():
            raise ValueError("the input has NaNs")
        is_void = is_missing if nan_policy == "omit" else is_missing.any()
        return floating(line)(np.where(is_void, np.nan, line_ranks(line, method)))

    return along(ranks, np.asarray(a), axis)


@version("bottleneck.nanrankdata")
def _nanrankdata(a: Any, axis: Any = None) -> Any:
    return _rankdata(np.float64(a), axis=axis, nan_policy="omit")
