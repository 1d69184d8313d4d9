"""Sums and means in which each cell has a weight, such as its area."""

from __future__ import annotations

from collections.abc import Callable
from functools import cached_property
from typing import TYPE_CHECKING, Any

import numpy as np

from ._builder import Operand
from ._graph import Step
from ._lacking import Familiar
from ._reductions import Dims, listed

if TYPE_CHECKING:
    from .plan import Plan


class Weighted(Familiar):
    """A plan and its weights. A cell whose value or weight is missing is left out.

    With `skipna=False`, such a cell makes the result missing.
    """

    def __init__(self, subject: Plan, weights: Operand) -> None:
        self._subject = subject
        self._weights = weights

    def sum(self, dim: Dims = None, *, skipna: bool | None = None) -> Plan:
        """The total of each value times its weight. It is missing where there are no values.

        With integers on both sides it is exact, and an overflow fails the job.
        """
        if self._subject.dtype.kind != "f" and self._weight_type.kind != "f":
            return self._exact_products().sum(dim, skipna=skipna)
        products = self._subject.astype(float) * self._weights
        return products.sum(dim, skipna=skipna).astype(self._dtype)

    def sum_of_weights(self, dim: Dims = None) -> Plan:
        """The total weight of the cells that have a value. It is missing where that is 0."""
        return self._counted().sum(dim).where(lambda total: total != 0)

    def mean(self, dim: Dims = None, *, skipna: bool | None = None) -> Plan:
        """The one total divided by the other, computed in float64."""
        return self._statistic("average", dim, skipna)

    def var(self, dim: Dims = None, *, skipna: bool | None = None) -> Plan:
        """The weighted mean of the squared distances from the weighted mean."""
        return self._statistic("var", dim, skipna)

    def std(self, dim: Dims = None, *, skipna: bool | None = None) -> Plan:
        """The square root of `var`."""
        return self._statistic("std", dim, skipna)

    def __repr__(self) -> str:
        return f"<halocline.Weighted {self._subject._step}>"

    @cached_property
    def _dtype(self) -> np.dtype[Any]:
        """The type that values and weights have in common."""
        return (self._subject * self._weights).dtype

    @cached_property
    def _weight_type(self) -> np.dtype[Any]:
        """The type of the weights, once they are decoded."""
        return (self._subject.notnull() * self._weights).dtype

    def _changed_weights(self, change: Callable[[Plan], Plan]) -> Operand:
        """The weights after a further step, unless they are one Python number."""
        step = self._subject._operand(self._weights)
        return change(self._subject._plan(step)) if isinstance(step, Step) else self._weights

    def _counted(self) -> Plan:
        """Each cell's weight, or 0. Unlike a product, it does not take on the weights' units."""
        return self._subject.notnull().where(self._subject.isnull(), self._weights)

    def _exact_products(self) -> Plan:
        """The products of integers, in 64 bits. One that does not fit fails the job."""
        wide = "uint64" if self._dtype.kind == "u" else "int64"
        cells = self._subject.astype(wide)
        products = cells * self._changed_weights(lambda it: it.astype(wide))
        if self._dtype.itemsize < 8:
            return products
        # A product that has wrapped is a multiple of 2**64 from the true one. No int64 holds that
        # distance, so converting it fails the job. Any other distance is a small rounding error.
        error = (self._subject.astype(float) * self._weights - products).astype("int64")
        # The condition is always true, and is there so that the result depends on the conversion.
        return products.where(error == error, 0)

    def _statistic(self, op: str, dim: Dims, skipna: bool | None) -> Plan:
        weights = self._subject._operand(self._weights)
        result = self._subject._then(op, dims=listed(dim), weights=weights)
        if skipna is None or skipna:
            return result
        is_known = (self._subject.astype(float) * self._weights).notnull()
        return result.where(is_known.min(dim).drop_attrs())
