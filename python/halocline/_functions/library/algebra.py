"""Products of matrices, least squares and polynomials."""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np

from ..primitives.python import refuse
from ..primitives.whole import along, arranged, counted, einsum_axes, floating, reduced
from ..versions import version

EPSILON = 2.0**-52


def _inner(a: Any, b: Any) -> Any:
    """Sums products along the last axis."""
    if a.shape[-1] != b.shape[-1]:
        raise ValueError("the lengths of a product's arrays do not agree")
    type = np.result_type(a, b)
    wide = float if type.kind == "f" else int
    return np.sum(np.multiply(a, b, dtype=wide), -1).astype(type)


@version("numpy.matmul")
def _matmul(x1: Any, x2: Any) -> Any:
    a, b = np.asarray(x1), np.asarray(x2)
    if b.ndim == 1:
        return _inner(a, b)
    columns = np.swapaxes(b, -1, -2)
    return _inner(a, columns) if a.ndim == 1 else _inner(a[..., None, :], columns[..., None, :, :])


@version("numpy.dot", "ndarray.dot")
def _dot(a: Any, b: Any) -> Any:
    if np.ndim(b) > 2:
        refuse("a second array of over two dimensions")
    return np.multiply(a, b) if np.ndim(a) == 0 or np.ndim(b) == 0 else _matmul(a, b)


@version("numpy.inner")
def _inner_product(a: Any, b: Any) -> Any:
    return _dot(a, np.transpose(b))


@version("numpy.vecdot")
def _vecdot(x1: Any, x2: Any) -> Any:
    return _inner(np.asarray(x1), np.asarray(x2))


@version("numpy.einsum")
def _einsum(subscripts: Any, *operands: Any, optimize: Any = False) -> Any:
    arrays = [np.asarray(it) for it in operands]
    orders, count = einsum_axes(subscripts, *[it.ndim for it in arrays])
    type = np.result_type(*arrays)
    wide = [
        np.asarray(arranged(it, order), float if type.kind == "f" else int)
        for it, order in zip(arrays, orders, strict=True)
    ]
    product = math.prod(wide)
    return np.asarray(np.sum(product, tuple(range(-count, 0))) if count else product, type)


@version("numpy.outer")
def _outer(a: Any, b: Any) -> Any:
    return np.ravel(a)[:, None] * np.ravel(b)


@version("numpy.subtract.outer")
def _differences(a: Any, b: Any) -> Any:
    return np.asarray(a)[(..., *(None,) * np.ndim(b))] - b


@version("numpy.trace", "ndarray.trace")
def _trace(a: Any) -> Any:
    return np.sum(np.diag(a))


@version("numpy.linalg.norm", "scipy.linalg.norm")
def _norm(x: Any, ord: Any = None, axis: Any = None, keepdims: Any = False) -> Any:
    if ord is not None and (np.ndim(x) if axis is None else np.size(axis)) != 1:
        refuse("an order for the norm of a matrix")

    def norm(line: Any) -> Any:
        sizes = np.abs(np.float64(line))
        if ord is None or ord == 2:
            return np.sqrt(np.sum(sizes**2))
        if np.isinf(ord):
            return np.max(sizes) if ord > 0 else np.min(sizes)
        return np.sum(sizes**ord) ** (1 / ord) if ord else np.float64(np.count_nonzero(sizes))

    return reduced(lambda line: floating(line)(norm(line)), np.asarray(x), axis, keepdims)


@version("numpy.cov")
def _cov(m: Any, y: Any = None, rowvar: Any = True, bias: Any = False, ddof: Any = None) -> Any:
    given = [np.asarray(it, float) for it in (m, y) if it is not None]
    rows = np.vstack([it if rowvar else it.T for it in given])
    rows = rows - rows.mean(axis=1, keepdims=True)
    result = rows @ rows.T / max(rows.shape[1] - (1 - int(bias) if ddof is None else ddof), 0)
    return result[0, 0] if y is None and np.ndim(m) == 1 else result


@version("numpy.corrcoef")
def _corrcoef(x: Any, y: Any = None, rowvar: Any = True) -> Any:
    products = _cov(x, y, rowvar)
    if products.ndim == 0:
        return products / products
    spreads = np.sqrt(np.diag(products))
    return np.clip(products / spreads[:, None] / spreads, -1, 1)


def _eliminated(a: Any, right: Any) -> Any:
    """The determinant, and the solution, by Gaussian elimination with the largest pivots."""
    if a.ndim != 2:
        refuse("a stack of matrices")
    size = len(a)
    if a.shape[1] != size or len(right) != size:
        raise np.linalg.LinAlgError("the matrix must be square, and as long as the right side")
    rows, determinant, is_singular = (
        np.concatenate((a, right), 1, dtype=float),
        np.float64(1),
        False,
    )
    for k in range(size):
        pivot = k + np.argmax(np.abs(rows[k:, k]))
        held = rows[pivot].copy()
        rows[pivot] = rows[k]
        rows[k] = held
        determinant *= held[k] if pivot == k else -held[k]
        is_singular |= bool(held[k] == 0)
        for row in range(k + 1, 0 if is_singular else size):
            rows[row] -= rows[row, k] / held[k] * held
    solution = rows[:, size:]
    for k in range(size - 1, -1, -1):
        solution[k] = (solution[k] - rows[k, k + 1 : size] @ solution[k + 1 :]) / rows[k, k]
    return determinant, solution, is_singular


@version("numpy.linalg.solve", "scipy.linalg.solve")
def _solve(a: Any, b: Any) -> Any:
    right = np.asarray(b)
    _, solution, is_singular = _eliminated(
        np.asarray(a), right[:, None] if right.ndim == 1 else right
    )
    if is_singular:
        raise np.linalg.LinAlgError("the matrix is singular")
    return floating(np.asarray(a), right)(solution[:, 0] if right.ndim == 1 else solution)


@version("numpy.linalg.inv", "scipy.linalg.inv")
def _inv(a: Any) -> Any:
    return _solve(a, np.eye(len(a), dtype=floating(np.asarray(a))))


@version("numpy.linalg.det", "scipy.linalg.det")
def _det(a: Any) -> Any:
    return floating(np.asarray(a))(_eliminated(np.asarray(a), np.zeros((len(a), 0)))[0])


def _orthogonal(a: Any) -> Any:
    """Rotates a matrix's columns until they are orthogonal, by Jacobi's method.

    Gives them and the rotation as rows, and their lengths, which are the singular values.
    """
    columns = np.array(a.T, float)
    count = len(columns)
    rotation = np.eye(count)
    if not np.isfinite(columns).all():
        raise np.linalg.LinAlgError("the matrix has a value that is not finite")
    for _ in range(40):
        is_done = True
        for i in range(count):
            for j in range(i + 1, count):
                own, other, shared = np.float64(0), np.float64(0), np.float64(0)
                for p, q in zip(columns[i], columns[j]):  # noqa: B905
                    own, other, shared = own + p * p, other + q * q, shared + p * q
                if abs(shared) > 4 * EPSILON * np.sqrt(own * other):
                    is_done = False
                    ratio = (other - own) / (2 * shared)
                    tangent = np.copysign(1.0, ratio) / (abs(ratio) + np.hypot(1.0, ratio))
                    _rotate(columns[i], columns[j], tangent)
                    _rotate(rotation[i], rotation[j], tangent)
        if is_done:
            break
    return columns, rotation, np.sqrt(np.sum(columns**2, 1))


def _rotate(first: Any, second: Any, tangent: Any) -> None:
    cosine = 1 / np.sqrt(1 + tangent * tangent)
    for place in range(len(first)):
        p, q = first[place], second[place]
        first[place], second[place] = cosine * (p - tangent * q), cosine * (tangent * p + q)


def _pseudoinverse(a: Any, least: Any) -> Any:
    """With the rank and the singular values. Those below a share of the largest count as zero."""
    columns, rotation, lengths = _orthogonal(a)
    is_kept = lengths > least * np.max(lengths, initial=0)
    inverse = (rotation.T * np.where(is_kept, 1 / lengths**2, 0)) @ columns
    return inverse, np.count_nonzero(is_kept), np.sort(lengths)[::-1][: min(a.shape)]


@version("numpy.linalg.matrix_rank")
def _matrix_rank(A: Any) -> Any:
    return _pseudoinverse(np.asarray(A), np.finfo(floating(np.asarray(A))).eps * max(np.shape(A)))[
        1
    ]


@version("numpy.linalg.pinv", "scipy.linalg.pinv")
def _pinv(a: Any, rcond: Any = 1e-15) -> Any:
    return floating(np.asarray(a))(_pseudoinverse(np.asarray(a), rcond)[0])


@version("numpy.linalg.lstsq")
def _lstsq(a: Any, b: Any, rcond: Any = None) -> Any:
    a, b = np.asarray(a), np.asarray(b)
    least = EPSILON * max(a.shape) if rcond is None else rcond if rcond >= 0 else EPSILON
    inverse, rank, values = _pseudoinverse(a, least)
    solution, own = inverse @ b, floating(a, b)
    squares = np.atleast_1d(np.sum((a @ solution - b) ** 2, 0))
    has_spare = rank == a.shape[1] < a.shape[0]
    return own(solution), own(squares[: len(squares) * has_spare]), rank, own(values)


@version("numpy.polyfit")
def _polyfit(
    x: Any, y: Any, deg: Any, rcond: Any = None, full: Any = False, w: Any = None, cov: Any = False
) -> Any:
    x, y = np.asarray(x), np.asarray(y)
    if len(x) == 0 or len(x) != len(y):
        raise TypeError("polyfit needs points, and a value for each")
    weights = np.ones(len(x)) if w is None else np.asarray(w, float)
    powers = np.ones((deg + 1, len(x))) * weights
    for row in range(deg - 1, -1, -1):
        powers[row] = powers[row + 1] * x
    scales: Any = np.sqrt(np.sum(powers**2, 1))
    scaled = (powers / scales[:, None]).T
    least = len(x) * np.finfo(floating(x)).eps if rcond is None else rcond
    inverse, rank, values = _pseudoinverse(scaled, least)
    inverse /= scales[:, None]
    weighted = (y.T * weights).T
    result = inverse @ weighted
    squares = np.atleast_1d(np.sum((powers.T @ result - weighted) ** 2, 0))
    if full:
        return result, squares[: len(squares) * (rank == deg + 1 < len(x))], rank, values, least
    if not cov:
        return result
    if y.ndim != 1:
        refuse("cov with several series")
    if cov != "unscaled" and len(x) <= deg + 1:
        raise ValueError("a covariance needs more points than coefficients")
    return result, inverse @ inverse.T * (
        1 if cov == "unscaled" else squares[0] / (len(x) - deg - 1)
    )


@version("numpy.polyval")
def _polyval(p: Any, x: Any) -> Any:
    terms, at = np.asarray(p.coeffs if isinstance(p, Polynomial) else p), np.asarray(x)
    result = np.zeros(np.broadcast_arrays(at, terms[0])[0].shape, np.result_type(terms, at))
    for term in terms:
        result *= at
        result += term
    return result


@version("numpy.polyder")
def _polyder(p: Any, m: Any = 1) -> Any:
    terms = np.asarray(p)
    for _ in (0,) * m:
        terms = terms[:-1] * counted(len(terms))[:0:-1]
    return terms


@version("numpy.polynomial.polynomial.polyfit")
def _rising_polyfit(x: Any, y: Any, deg: Any, rcond: Any = None, *, w: Any = None) -> Any:
    return _polyfit(x, y, deg, rcond, w=w)[::-1]


@version("numpy.polynomial.polynomial.polyval")
def _rising_polyval(x: Any, c: Any) -> Any:
    if np.ndim(c) != 1:
        refuse("several polynomials")
    return _polyval(floating(np.asarray(c))(c)[::-1], x)


@dataclass
class Polynomial:
    coeffs: Any

    def __call__(self, x: Any) -> Any:
        return _polyval(self.coeffs, x)

    def __getitem__(self, power: Any) -> Any:
        return (
            self.coeffs[-1 - power] if 0 <= power < len(self.coeffs) else self.coeffs.dtype.type(0)
        )

    def deriv(self, m: Any = 1) -> Any:
        terms = _polyder(self.coeffs, m)
        return _poly1d(np.concatenate((np.zeros(1, terms.dtype), terms)))


@version("numpy.poly1d")
def _poly1d(c_or_r: Any) -> Any:
    terms, first = np.atleast_1d(c_or_r), 0
    while first < len(terms) - 1 and terms[first] == 0:
        first += 1
    return Polynomial(terms[first:])


@version("scipy.signal.detrend")
def _detrend(data: Any, axis: Any = -1, type: Any = "linear", bp: Any = 0) -> Any:
    if np.ndim(bp) or bp != 0:
        refuse("break points")
    is_linear = {"linear": True, "l": True, "constant": False, "c": False}[type]
    return along(lambda line: floating(line)(detrended(line, is_linear)), np.asarray(data), axis)


def detrended(line: Any, is_linear: Any) -> Any:
    rest = line - np.mean(line, dtype=float)
    if not is_linear:
        return rest
    if not np.isfinite(line).all():
        raise ValueError("detrend is given a value that is not finite")
    times = counted(len(line)) - (len(line) - 1) / 2
    return rest - times * (times @ rest / max(times @ times, np.float64(0.25)))
