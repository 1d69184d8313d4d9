"""Matrix products, covariances and correlations."""

from __future__ import annotations

import operator
from collections import Counter
from functools import reduce
from typing import TYPE_CHECKING, Any

import numpy as np

from ._builder import Builder, Operand, names, narrowed, values
from ._reductions import Dims
from .errors import Invalid

if TYPE_CHECKING:
    from .plan import Plan

#: A variance that is a smaller part of its mean square than this may be only rounding.
NOISE = 2.0**-44


class Products(Builder):
    def dot(self, other: Operand, dim: Dims = None) -> Plan:
        """The sum of the products with another array. See `halocline.dot`."""
        return dot(self._itself, other, dim=dim)

    def __matmul__(self, other: Operand) -> Plan:
        return dot(self._itself, other)

    def __rmatmul__(self, other: Operand) -> Plan:
        return dot(other, self._itself)


def dot(*arrays: Operand, dim: Dims = None) -> Plan:
    """The sum of some arrays' products over `dim`, as `xarray.dot`.

    By default that is over every dimension that several arrays have, and `...` is over all.
    A missing cell makes its sums missing. All but the last array are multiplied cell by cell first.
    """
    *rest, last = _plans("dot", arrays)
    counts = Counter(it for array in arrays for it in _dims(array))
    least = 2 if dim is None else 1
    dims = [k for k, n in counts.items() if n >= least] if dim in (None, ...) else names(dim)
    if not rest:
        raise Invalid("dot takes two or more arrays; for one, use sum")
    first = reduce(operator.mul, rest)
    result = _summed(first, last, dims) if dims else (first * last).drop_attrs()
    # The cluster is asked at once, so that a mistake fails on the line that has it.
    result._step.dims.update(result.dims)
    return result


def cov(
    da_a: Operand, da_b: Operand, dim: Dims = None, ddof: int = 1, weights: Operand | None = None
) -> Plan:
    """The covariance over `dim`, or over all dimensions, as `xarray.cov`.

    Each result takes the cells where both arrays have a value.
    """
    pairs = _Pairs("cov", da_a, da_b, dim, weights)
    count = pairs.count.where(pairs.count != ddof)
    return pairs.rounded(pairs.moments()[0] * count / (count - ddof))


def corr(da_a: Operand, da_b: Operand, dim: Dims = None, weights: Operand | None = None) -> Plan:
    """Pearson's correlation over `dim`, or over all dimensions, as `xarray.corr`.

    Each result takes the cells where both arrays have a value.
    """
    pairs = _Pairs("corr", da_a, da_b, dim, weights)
    covariance, first, second = pairs.moments()
    return pairs.rounded(covariance / (first**0.5 * second**0.5))


def _plans(call: str, arrays: tuple[Any, ...]) -> list[Plan]:
    stored = next((it for it in arrays if isinstance(it, Builder)), None)
    if stored is None:
        raise Invalid(f"halocline.{call} needs a plan or a stored array; for others, use xarray")
    return [it._itself if isinstance(it, Builder) else stored._plan(values(it)) for it in arrays]


def _summed(first: Plan, second: Plan, dims: list[str]) -> Plan:
    return first._plan(first._step.then("dot", {"other": first._operand(second), "dims": dims}))


def _dims(array: Any) -> list[str]:
    return list(map(str, getattr(array, "dims", ())))


class _Pairs:
    """The cells of two arrays that meet, with their weights."""

    def __init__(self, call: str, a: Any, b: Any, dim: Dims, weights: Any) -> None:
        self._given = a, b
        plans = _plans(call, (a, b) if weights is None else (a, b, weights))
        own = [_dims(a), _dims(b)]
        self._dims = list(dict.fromkeys(own[0] + own[1])) if dim in (None, ...) else names(dim)
        self._dtype = np.result_type(*(getattr(it, "dtype", it) for it in (a, b)))
        self._weights = None if weights is None else plans[2].astype(float)
        self._arrays = [it.drop_attrs().astype(float) for it in plans[:2]]
        x, y, summed = map(set, (*own, self._dims))
        self._is_matrix = bool(x - y and y - x and summed <= x & y)
        self._known = [it.notnull() for it in self._arrays]
        if self._is_matrix:
            self._known = [it.astype(float) for it in self._known]
            self.count = _summed(self._known[0], self._known[1], self._dims)
        else:
            self.count = (self._known[0] & self._known[1]).sum(self._dims)

    def moments(self) -> tuple[Plan, Plan, Plan]:
        """The covariance and each array's variance, with no correction for the means."""
        return self._by_products() if self._is_matrix else self._by_anomalies()

    def rounded(self, result: Plan) -> Plan:
        return narrowed(result, self._dtype).drop_attrs()

    def _by_anomalies(self) -> tuple[Plan, Plan, Plan]:
        def mean(x: Plan) -> Plan:
            return (x if self._weights is None else x.weighted(self._weights)).mean(self._dims)

        is_pair = self._known[0] & self._known[1]
        a, b = ((kept := it.where(is_pair)) - mean(kept) for it in self._arrays)
        return mean(a * b), mean(a * a), mean(b * b)

    def _by_products(self) -> tuple[Plan, Plan, Plan]:
        """Each pair of lines has its own means, so the sums start from values near those."""

        def total(x: Plan, y: Plan) -> Plan:
            weighed = x if self._weights is None else x * self._weights.fillna(0)
            return _summed(weighed, y, self._dims)

        # The mean of an array that comes with the plan is found here, by xarray.
        centers = (it.mean(self._dims).astype(float) for it in self._given)
        a, b = ((x - it).where(x.notnull(), 0) for x, it in zip(self._arrays, centers, strict=True))
        has_a, has_b = self._known
        weight = total(has_a, has_b)
        mean_a, mean_b = total(a, has_b) / weight, total(has_a, b) / weight

        def variance(squares: Plan, mean: Plan) -> Plan:
            found = squares / weight - mean * mean
            return found.where(found > squares / weight * NOISE)

        covariance = total(a, b) / weight - mean_a * mean_b
        return (
            covariance,
            variance(total(a * a, has_b), mean_a),
            variance(total(has_a, b * b), mean_b),
        )
