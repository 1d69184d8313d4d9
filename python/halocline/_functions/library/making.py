"""Making arrays, and giving them other shapes."""

import math
from typing import Any

import numpy as np

from ..primitives.python import refuse
from ..primitives.whole import counted, diagonal, floating
from ..versions import version


@version("numpy.full")
def _full(shape: Any, fill_value: Any, dtype: Any = None, order: Any = None) -> Any:
    result = np.zeros(shape, np.asarray(fill_value).dtype if dtype is None else dtype)
    if result.ndim == 0:
        return np.asarray(fill_value, result.dtype)
    result[...] = fill_value
    return result


@version("numpy.ones")
def _ones(shape: Any, dtype: Any = None, order: Any = None) -> Any:
    return np.full(shape, 1, float if dtype is None else dtype)


@version("numpy.zeros_like", "numpy.empty_like")
def _zeros_like(a: Any, dtype: Any = None, *, shape: Any = None) -> Any:
    return np.zeros(np.shape(a) if shape is None else shape, _type_like(a, dtype))


@version("numpy.full_like")
def _full_like(a: Any, fill_value: Any, dtype: Any = None, *, shape: Any = None) -> Any:
    return np.full(np.shape(a) if shape is None else shape, fill_value, _type_like(a, dtype))


@version("numpy.ones_like")
def _ones_like(a: Any, dtype: Any = None, *, shape: Any = None) -> Any:
    return np.full_like(a, 1, dtype, shape=shape)


def _type_like(a: Any, dtype: Any) -> Any:
    return np.asarray(a).dtype if dtype is None else dtype


@version("ndarray.fill")
def _fill(a: Any, value: Any) -> None:
    a[...] = value


@version("numpy.arange")
def _arange(start: Any = 0, stop: Any = None, step: Any = 1, dtype: Any = None) -> Any:
    if stop is None:
        return _arange(0, start, step, dtype)
    if step == 0:
        raise ZeroDivisionError("arange's step is zero")
    if np.result_type(start, stop, step).kind != "f":
        return np.asarray(int(start) + counted(len(range(start, stop, step))) * int(step), dtype)
    if dtype is not None and np.dtype(dtype).kind != "f":
        refuse("an integer dtype with ends that are floats")
    first = float(start)
    count = math.ceil((float(stop) - first) / float(step))
    return np.asarray(first + counted(count) * ((first + float(step)) - first), dtype)


@version("numpy.linspace")
def _linspace(
    start: Any, stop: Any, num: Any = 50, endpoint: Any = True, *, dtype: Any = None
) -> Any:
    if num < 0:
        raise ValueError("linspace needs a number of samples that is not negative")
    own = floating(start, stop, 1.0)
    first, last = own(start), own(stop)
    result = first + own(counted(num)) * ((last - first) / max(num - 1 if endpoint else num, 1))
    if endpoint and num > 1:
        result[-1] = last
    if dtype is not None and np.dtype(dtype).kind != "f":
        return np.floor(result).astype(dtype)
    return np.asarray(result, dtype)


@version("numpy.logspace")
def _logspace(start: Any, stop: Any, num: Any = 50, endpoint: Any = True, base: Any = 10.0) -> Any:
    return np.power(base, np.linspace(start, stop, num, endpoint))


@version("numpy.eye", "numpy.identity")
def _eye(N: Any, M: Any = None, k: Any = 0, dtype: Any = float) -> Any:
    return (counted(N)[:, None] + k == counted(N if M is None else M)).astype(dtype)


@version("numpy.diag")
def _diag(v: Any) -> Any:
    v = np.asarray(v)
    if v.ndim == 2:
        return diagonal(v)
    places = counted(min(v.shape))
    return np.where(places[:, None] == places, v, v.dtype.type(0))


@version("numpy.triu_indices")
def _triu_indices(n: Any, k: Any = 0, m: Any = None) -> Any:
    return np.nonzero(counted(n)[:, None] + k <= counted(n if m is None else m))


@version("numpy.tril_indices")
def _tril_indices(n: Any, k: Any = 0, m: Any = None) -> Any:
    return np.nonzero(counted(n)[:, None] + k >= counted(n if m is None else m))


@version("numpy.triu")
def _triu(m: Any, k: Any = 0) -> Any:
    is_kept = counted(m.shape[-2])[:, None] + k <= counted(m.shape[-1])
    return np.where(is_kept, m, m.dtype.type(0))


@version("numpy.tril")
def _tril(m: Any, k: Any = 0) -> Any:
    is_kept = counted(m.shape[-2])[:, None] + k >= counted(m.shape[-1])
    return np.where(is_kept, m, m.dtype.type(0))


@version("numpy.meshgrid")
def _meshgrid(x: Any, y: Any, *, indexing: Any = "xy") -> Any:
    if indexing == "xy":
        first, second = np.broadcast_arrays(np.ravel(x), np.ravel(y)[:, None])
    else:
        first, second = np.broadcast_arrays(np.ravel(x)[:, None], np.ravel(y))
    return first.copy(), second.copy()


@version("numpy.vander")
def _vander(x: Any, N: Any = None, increasing: Any = False) -> Any:
    powers = counted(len(x) if N is None else N)
    return np.asarray(x)[:, None] ** (powers if increasing else powers[::-1])


@version("numpy.shape")
def _shape(a: Any) -> Any:
    return np.asarray(a).shape


@version("numpy.broadcast_shapes")
def _broadcast_shapes(*shapes: Any) -> Any:
    return np.broadcast_arrays(*[np.broadcast_to(0, it) for it in shapes])[0].shape


@version("numpy.ndindex(lengths)")
def _ndindex(lengths: Any) -> Any:
    places = np.unravel_index(counted(math.prod(lengths)), lengths)
    return zip(*[map(int, it) for it in places], strict=True)


@version("numpy.diagonal", "ndarray.diagonal")
def _diagonal(a: Any, offset: Any = 0) -> Any:
    return _diag(a[max(-offset, 0) :, max(offset, 0) :]) if a.ndim == 2 else refuse("this array")


@version("numpy.fill_diagonal")
def _fill_diagonal(a: Any, val: Any) -> None:
    places = counted(min(a.shape))
    a[(places,) * a.ndim] = val


@version("numpy.fromiter")
def _fromiter(iter: Any, dtype: Any) -> Any:
    return np.array(list(iter), dtype)


@version("numpy.unravel_index")
def _unravel_index(indices: Any, shape: Any) -> Any:
    rest = np.asarray(indices)
    if np.any((rest < 0) | (rest >= math.prod(shape))):
        raise ValueError("an index is outside the shape")
    places: Any = ()
    for length in shape[::-1]:
        rest, places = rest // length, (rest % length, *places)
    return places


@version("numpy.ndim")
def _ndim(a: Any) -> Any:
    return np.asarray(a).ndim


@version("numpy.size")
def _size(a: Any, axis: Any = None) -> Any:
    return np.asarray(a).size if axis is None else np.shape(a)[axis]


@version("numpy.reshape")
def _reshape(a: Any, shape: Any, order: Any = None) -> Any:
    return np.asarray(a).reshape(shape, order=order)


@version("ndarray.flatten")
def _flatten(a: Any, order: Any = None) -> Any:
    return np.ravel(a, order).copy()


@version("numpy.transpose")
def _transpose(a: Any, axes: Any = None) -> Any:
    return np.asarray(a).transpose(axes)


@version("numpy.swapaxes", "ndarray.swapaxes")
def _swapaxes(a: Any, axis1: Any, axis2: Any) -> Any:
    low, high = min(axis1 % a.ndim, axis2 % a.ndim), max(axis1 % a.ndim, axis2 % a.ndim)
    return a if low == high else np.moveaxis(np.moveaxis(a, high, low), low + 1, high)


@version("numpy.atleast_1d")
def _atleast_1d(a: Any) -> Any:
    return np.expand_dims(np.asarray(a), 0) if np.ndim(a) == 0 else np.asarray(a)


@version("numpy.atleast_2d")
def _atleast_2d(a: Any) -> Any:
    return np.expand_dims(np.atleast_1d(a), 0) if np.ndim(a) < 2 else np.asarray(a)
