"""Python's built-in functions over sequences, the methods of lists, and the rest of `math`."""

import math
from typing import Any

import numpy as np

from ..primitives.python import ahead, once, present, refuse, shorten, stop, unrolled
from ..versions import version


@version("builtins.list", "list.copy")
def _list(items: Any = ()) -> Any:
    return [it for it in items]  # noqa: C416


@version("builtins.filter")
def _filter(function: Any, items: Any) -> Any:
    return once([it for it in items if (it if function is None else ahead(function, it))])


@version("builtins.next")
def _next(items: Any, default: Any = ...) -> Any:
    """It uses up the iterator. A generator that was handed on arrives as a list, and cannot be."""
    if isinstance(items, (list, tuple)):
        refuse("this iterator; use a list and an index")
    for it in items:
        return it
    if default is ...:
        raise StopIteration
    return default


@version("itertools.groupby")
def _groupby(iterable: Any, key: Any = None) -> Any:
    cells = np.array(list(iterable))
    if cells.ndim != 1:
        refuse("items that are not numbers")
    keys = cells if key is None else np.array([key(it) for it in cells])
    starts = np.flatnonzero(np.append(True, keys[1:] != keys[:-1])[: len(cells)])
    ends = np.append(starts[1:], len(cells))
    return once([(keys[a], cells[a:b]) for a, b in zip(starts, ends)])  # noqa: B905


@version("itertools.combinations")
def _combinations(iterable: Any, r: Any) -> Any:
    items = list(iterable) if r == 2 else refuse("combinations of other than two")
    return once([(items[i], items[j]) for i in range(len(items)) for j in range(i + 1, len(items))])


@version("itertools.product")
def _product(first: Any, second: Any, /) -> Any:
    others = list(second)
    return once([(a, b) for a in first for b in others])


@version("itertools.pairwise")
def _pairwise(iterable: Any) -> Any:
    items = list(iterable)
    return once([(items[place - 1], items[place]) for place in range(1, len(items))])


@version("functools.reduce")
def _reduce(function: Any, items: Any, /, initial: Any = ...) -> Any:
    rest = list(items)
    result = rest.pop(0) if initial is ... else initial
    for it in rest:
        result = function(result, it)
    return result


@version("math.prod")
def _prod(items: Any, *, start: Any = 1) -> Any:
    return _reduce(lambda a, b: a * b, items, start)


@version("builtins.sum")
def _sum(items: Any, /, start: Any = 0) -> Any:
    total = start
    for it in items:
        total = total + it
    return total


@version("builtins.any")
def _any(items: Any) -> Any:
    for it in items:  # noqa: SIM110
        if it:
            return True
    return False


@version("builtins.all")
def _all(items: Any) -> Any:
    for it in items:  # noqa: SIM110
        if not it:
            return False
    return True


def _extreme(items: Any, is_better: Any, key: Any, default: Any) -> Any:
    best: Any = None
    best_key: Any = None
    for it in items:
        own = it if key is None else key(it)
        if best is None or is_better(own, best_key):
            best, best_key = it, own
    if best is None:
        if default is ...:
            raise ValueError("min or max is given an empty sequence")
        return default
    return present(best)


@version("builtins.min(items)")
def _min(items: Any, *, key: Any = None, default: Any = ...) -> Any:
    return _extreme(items, lambda a, b: a < b, key, default)


@version("builtins.max(items)")
def _max(items: Any, *, key: Any = None, default: Any = ...) -> Any:
    return _extreme(items, lambda a, b: a > b, key, default)


@version("builtins.sorted")
def _sorted(items: Any, /, *, key: Any = None, reverse: Any = False) -> Any:
    listed = list(items)
    keys = np.array([it if key is None else key(it) for it in listed])
    if np.isnan(keys).any():
        stop("Python leaves a sequence with NaNs unsorted; use np.sort, or drop them")
    columns = keys[None] if keys.ndim == 1 else keys.T[::-1]
    order = len(keys) - 1 - np.lexsort(columns[:, ::-1])[::-1] if reverse else np.lexsort(columns)
    return [listed[it] for it in order]


@version("list.sort")
def _sort(items: Any, *, key: Any = None, reverse: Any = False) -> None:
    for place, it in enumerate(sorted(items, key=key, reverse=reverse)):
        items[place] = it


@version("list.reverse")
def _reverse(items: Any) -> None:
    for place, it in enumerate(items[::-1]):
        items[place] = it


@version("list.extend")
def _extend(items: Any, more: Any) -> None:
    for it in list(more):
        items.append(it)


@version("list.__add__")
def _joined(first: Any, second: Any) -> Any:
    result = list(first)
    result.extend(second)
    return result


@version("list.__mul__")
def _repeated(items: Any, count: Any) -> Any:
    return [it for _ in unrolled(count, items) for it in items]


@version("list.__getitem__")
def _part(items: Any, first: Any, step: Any, count: Any) -> Any:
    return [items[first + place * step] for place in range(count)]


@version("list.pop")
def _pop(items: Any, index: Any = -1) -> Any:
    item = items[index]
    if index != -1:
        for place in range(index % len(items), len(items) - 1):
            items[place] = items[place + 1]
    shorten(items, len(items) - 1)
    return item


@version("list.clear")
def _clear(items: Any) -> None:
    shorten(items, 0)


@version("list.insert")
def _insert(items: Any, index: Any, item: Any) -> None:
    moved = items[index:]
    shorten(items, len(items) - len(moved))
    items.append(item)
    items.extend(moved)


@version("list.count")
def _count(items: Any, item: Any) -> Any:
    return sum([1 for it in items if it == item])


@version("list.index")
def _index(items: Any, item: Any) -> Any:
    for place, it in enumerate(items):
        if it == item:
            return place
    raise ValueError("the value is not in the list")


@version("ndarray.tolist")
def _tolist(a: Any) -> Any:
    return a.item() if a.ndim == 0 else [it.item() for it in a]


@version("builtins.divmod", "numpy.divmod")
def _divmod(a: Any, b: Any) -> Any:
    if not isinstance(a + b, (np.generic, np.ndarray)) and b == 0:
        raise ZeroDivisionError("division by zero")
    return a // b, a % b


@version("builtins.round(x, n)")
def _round(x: Any, digits: Any) -> Any:
    """Python rounds the exact value, which its product with a power of ten may not show."""
    if not isinstance(x, float) or isinstance(x, np.generic):
        return np.round(x, digits) if isinstance(x, np.generic) else int(np.round(x, digits))
    scale = 10.0 ** abs(digits)
    scaled = x * scale if digits >= 0 else x / scale
    if not abs(scaled) < 2.0**52:
        return x
    whole = float(np.rint(scaled))
    if abs(scaled - whole) == 0.5:
        error = _product_error(x, scale) if digits >= 0 else x - scaled * scale
        whole = whole if error == 0 else scaled + math.copysign(0.5, error)
    return whole / scale if digits >= 0 else whole * scale


def _product_error(a: Any, b: Any) -> Any:
    """What rounding drops from a product, by splitting each factor into halves of 26 bits."""
    a_high, b_high = a * 134217729.0, b * 134217729.0
    a_high, b_high = a_high - (a_high - a), b_high - (b_high - b)
    a_low, b_low = a - a_high, b - b_high
    return ((a_high * b_high - a * b) + a_high * b_low + a_low * b_high) + a_low * b_low


@version("math.radians")
def _radians(x: Any) -> Any:
    return float(x) * (math.pi / 180)


@version("math.degrees")
def _degrees(x: Any) -> Any:
    return float(x) * (180 / math.pi)


@version("math.isclose")
def _isclose(a: Any, b: Any, *, rel_tol: Any = 1e-9, abs_tol: Any = 0.0) -> Any:
    a, b = float(a), float(b)
    room = max(rel_tol * max(abs(a), abs(b)), abs_tol)
    return bool(a == b or (math.isfinite(a - b) and abs(a - b) <= room))


@version("math.factorial")
def _factorial(n: Any) -> Any:
    if n < 0:
        raise ValueError("a factorial needs a number that is not negative")
    if n > 20:
        stop("an integer is too large for the cluster; use math.gamma")
    product = 1
    for factor in range(2, n + 1):
        product *= factor
    return product


@version("math.comb")
def _comb(n: Any, k: Any) -> Any:
    if n < 0 or k < 0:
        raise ValueError("comb needs numbers that are not negative")
    count = int(k <= n)
    for step in range(min(k, n - k)):
        if count > 2**62 // (n - step):
            stop("an integer is too large for the cluster; use math.lgamma")
        count = count * int(n - step) // (step + 1)
    return count


@version("math.fsum")
def _fsum(items: Any) -> Any:
    total = lost = 0.0
    for it in items:
        value = float(it)
        rounded = total + value
        lost += (total - rounded) + value if abs(total) >= abs(value) else (value - rounded) + total
        total = rounded
    return total + lost if math.isfinite(total) else total
