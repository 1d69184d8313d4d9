"""NumPy's other functions of each cell."""

from typing import Any

import numpy as np

from ..primitives.cells import each_cell
from ..primitives.python import stop
from ..primitives.whole import floating
from ..versions import version


@version("numpy.square")
def _square(x: Any) -> Any:
    return np.multiply(x, x)


@version("numpy.reciprocal")
def _reciprocal(x: Any) -> Any:
    return (1 / np.asarray(x)).astype(np.asarray(x).dtype)


@version("numpy.float_power")
def _float_power(x: Any, y: Any) -> Any:
    return np.power(x, y, dtype=float)


@version("numpy.conjugate")
def _conjugate(x: Any) -> Any:
    return np.copy(x)


@version("numpy.real", "ndarray.conj", "ndarray.conjugate")
def _real(x: Any) -> Any:
    return x


@version("numpy.imag")
def _imag(x: Any) -> Any:
    return np.zeros_like(x)


@version("numpy.clip", "ndarray.clip")
def _clip(a: Any, a_min: Any = None, a_max: Any = None, *, min: Any = None, max: Any = None) -> Any:
    low, high = min if a_min is None else a_min, max if a_max is None else a_max
    if high is None:
        return np.array(a) if low is None else np.maximum(a, low)
    return np.minimum(a if low is None else np.maximum(a, low), high)


@version("numpy.round", "numpy.around", "ndarray.round")
def _round(a: Any, decimals: Any = 0) -> Any:
    cells, scale = np.asarray(a), 10.0 ** abs(int(decimals))
    if decimals < 0:
        return (np.rint(cells / scale) * scale).astype(cells.dtype)
    return np.rint(cells * scale) / scale if cells.dtype.kind == "f" else cells.copy()


@version("numpy.fix")
def _fix(x: Any) -> Any:
    return np.trunc(x)


@version("numpy.modf")
def _modf(x: Any) -> Any:
    whole = np.trunc(floating(x)(x))
    return np.copysign(np.where(np.isinf(x), 0, x - whole), x), whole


@version("numpy.signbit")
def _signbit(x: Any) -> Any:
    return np.copysign(1.0, x) < 0


@version("numpy.isposinf")
def _isposinf(x: Any) -> Any:
    return np.equal(x, np.inf)


@version("numpy.isneginf")
def _isneginf(x: Any) -> Any:
    return np.equal(x, -np.inf)


@version("pandas.isna")
def _isna(x: Any) -> Any:
    return True if x is None else np.isnan(x)


@version("pandas.notna")
def _notna(x: Any) -> Any:
    return np.logical_not(_isna(x))


@version("numpy.nan_to_num")
def _nan_to_num(x: Any, *, nan: Any = 0.0, posinf: Any = None, neginf: Any = None) -> Any:
    x = np.asarray(x)
    if x.dtype.kind != "f":
        return x.copy()
    most, own = np.finfo(x.dtype).max, x.dtype.type
    high, low = own(most if posinf is None else posinf), own(-most if neginf is None else neginf)
    return np.where(np.isnan(x), own(nan), np.where(np.isinf(x), np.where(x > 0, high, low), x))


@version("numpy.isclose")
def _isclose(a: Any, b: Any, rtol: Any = 1e-5, atol: Any = 1e-8, equal_nan: Any = False) -> Any:
    other = np.multiply(b, 1.0)
    is_near = (np.abs(np.subtract(a, other)) <= atol + rtol * np.abs(other)) & np.isfinite(other)
    return is_near | np.equal(a, b) | (np.isnan(a) & np.isnan(b) & bool(equal_nan))


@version("numpy.allclose")
def _allclose(a: Any, b: Any, rtol: Any = 1e-5, atol: Any = 1e-8, equal_nan: Any = False) -> Any:
    return bool(np.all(np.isclose(a, b, rtol, atol, equal_nan)))


@version("numpy.array_equal")
def _array_equal(a1: Any, a2: Any, equal_nan: Any = False) -> Any:
    if np.shape(a1) != np.shape(a2):
        return False
    return bool(np.all(np.equal(a1, a2) | (np.isnan(a1) & np.isnan(a2) & bool(equal_nan))))


@version("numpy.select")
def _select(condlist: Any, choicelist: Any, default: Any = 0) -> Any:
    result = np.asarray(default, np.result_type(default, *choicelist))
    for condition, choice in zip(condlist[::-1], choicelist[::-1], strict=True):
        result = np.where(condition, choice, result)
    return result


@version("numpy.piecewise")
def _piecewise(x: Any, condlist: Any, funclist: Any) -> Any:
    cells = np.atleast_1d(x)
    result, tests = np.zeros_like(cells), [np.atleast_1d(it) for it in condlist]
    if len(funclist) == len(tests) + 1:
        tests.append(np.select(tests, [False] * len(tests), True))
    for test, work in zip(tests, funclist, strict=True):
        result[test] = work(cells[test]) if callable(work) else work
    return result if np.ndim(x) else result[0]


@version("numpy.heaviside")
def _heaviside(x1: Any, x2: Any) -> Any:
    return np.where(np.equal(x1, 0), x2, np.maximum(np.sign(floating(x1, x2)(x1)), 0))


@version("numpy.logaddexp")
def _logaddexp(x1: Any, x2: Any) -> Any:
    gap = np.where(np.equal(x1, x2), 0, -np.abs(np.subtract(x1, x2)))
    return np.maximum(x1, x2) + np.log1p(np.exp(gap))


@version("numpy.sinc")
def _sinc(x: Any) -> Any:
    angle = np.pi * np.asarray(x)
    return np.where(angle == 0, 1, np.sin(angle) / angle)


@version("numpy.isin")
def _isin(element: Any, test_elements: Any, *, invert: Any = False) -> Any:
    listed = np.ravel(test_elements)
    return each_cell(lambda it: np.any(listed == it) != bool(invert), np.asarray(element))


@version("numpy.putmask")
def _putmask(a: Any, mask: Any, values: Any) -> None:
    if np.ndim(values) and np.shape(values) != a.shape:
        stop("putmask would repeat its values; use a[mask] = values")
    a[...] = np.where(mask, values, a)


@version("numpy.add.at")
def _add_at(a: Any, indices: Any, b: Any) -> None:
    for place, value in zip(*np.broadcast_arrays(np.atleast_1d(indices), b), strict=True):
        a[place] += value


@version("numpy.copyto")
def _copyto(dst: Any, src: Any, *, where: Any = True) -> None:
    dst[...] = np.where(where, src, dst)
