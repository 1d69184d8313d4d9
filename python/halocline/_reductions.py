"""Steps that take dimensions away, and the same by month or day of year."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from types import EllipsisType
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import DTypeLike

from ._builder import Operand, names, narrowed
from ._lacking import Familiar
from ._lines import Fit
from ._operators import Operators
from ._scans import Missing
from .errors import Invalid

if TYPE_CHECKING:
    from .plan import Plan

Dims = str | Iterable[str] | EllipsisType | None
#: The name of an array's own `quantile` while a median, which makes another, is taken.
EARLIER_QUANTILE = "halocline:earlier quantile"


class Reductions(Familiar, ABC):
    """`dim` is one dimension or several, or `...` for all.

    Without it, a plan loses all its dimensions, and groups lose the one that they divide.
    Missing cells are left out, or with `skipna=False` make the result missing.
    """

    @property
    @abstractmethod
    def _dtype(self) -> np.dtype[Any]:
        """The type of the cells."""

    @abstractmethod
    def _reduce(self, op: str, dim: Dims, **arguments: object) -> Plan: ...

    @abstractmethod
    def _mapped(self, function: Callable[[Plan], Plan]) -> Reductions:
        """Other cells, which are grouped as these are."""

    def sum(
        self, dim: Dims = None, min_count: int | None = 1, *, skipna: bool | None = None
    ) -> Plan:
        """The total. It is missing with fewer than `min_count` values; 0 gives xarray's zeros."""
        return self._fold("sum", dim, skipna, min_count=min_count or 0)

    def mean(self, dim: Dims = None, *, skipna: bool | None = None) -> Plan:
        """The mean of the values."""
        return self._fold("mean", dim, skipna)

    def var(self, dim: Dims = None, *, skipna: bool | None = None, ddof: int = 0) -> Plan:
        """The squared distances from the mean, over the count less `ddof`, computed in float64."""
        return self._fold("var", dim, skipna, ddof=ddof or None)

    def std(self, dim: Dims = None, *, skipna: bool | None = None, ddof: int = 0) -> Plan:
        """The square root of `var`."""
        return self._fold("std", dim, skipna, ddof=ddof or None)

    def min(self, dim: Dims = None, *, skipna: bool | None = None) -> Plan:
        """The least value."""
        return self._fold("min", dim, skipna)

    def max(self, dim: Dims = None, *, skipna: bool | None = None) -> Plan:
        """The greatest value."""
        return self._fold("max", dim, skipna)

    def count(self, dim: Dims = None) -> Plan:
        """How many cells have a value."""
        return self._reduce("count", dim)

    def quantile(
        self,
        q: Any,
        dim: Dims = None,
        *,
        method: str = "linear",
        skipna: bool | None = None,
        window: int = 1,
    ) -> Plan:
        """Exact quantiles, in float64. `q` is one number from 0 to 1, or a list of them.

        For groups, a `window` of 11 pools each cell with the five before it and the five after.
        """
        pool = {"method": method, "window": window, "center": True}
        result = self._reduce("quantile", dim, q=np.ravel(q).tolist(), **pool)
        if skipna is False:
            is_full = self._has_values(window).quantile(0, dim, window=window)
            result = result.where(is_full.drop_vars("quantile"))
        return result if np.ndim(q) else result.isel(quantile=0)

    def median(self, dim: Dims = None, *, skipna: bool | None = None) -> Plan:
        """The middle value, or the mean of the middle two."""
        aside = {}

        def make_way(x: Plan) -> Plan:
            if "quantile" not in (*x.dims, *x._coord_dims):
                return x
            aside[EARLIER_QUANTILE] = "quantile"
            return x.rename(quantile=EARLIER_QUANTILE)

        subject = self._mapped(make_way)
        if aside and dim is not None and dim is not ...:
            dim = [EARLIER_QUANTILE if it == "quantile" else it for it in names(dim)]
        result = subject.quantile(0.5, dim, skipna=skipna).drop_vars("quantile")
        if aside and EARLIER_QUANTILE in (*result.dims, *result._coord_dims):
            result = result.rename(aside)
        return narrowed(result, self._dtype)

    def any(self, dim: Dims = None) -> Plan:
        """Whether some cell is not 0. As in NumPy, a missing cell counts as true."""
        return self._mapped(lambda x: x != 0).max(dim)

    def all(self, dim: Dims = None) -> Plan:
        """Whether no cell is 0."""
        return self._mapped(lambda x: x != 0).min(dim)

    def _has_values(self, window: int) -> Reductions:
        """Whether each cell has a value."""
        return self._mapped(lambda x: x.notnull())

    def _fold(self, op: str, dim: Dims, skipna: bool | None, **arguments: object) -> Plan:
        result = self._reduce(op, dim, **arguments)
        if skipna is None or skipna or result.dtype.kind != "f":
            return result
        return result.where(self._mapped(lambda x: x.notnull()).min(dim))


def listed(dim: Dims) -> list[str]:
    """The API's `dims`, where none means the default."""
    if dim is None or dim is ...:
        return []
    if not (dims := names(dim)):
        raise Invalid("the list of dimensions is empty; name some, or use ... for all")
    return dims


class GroupBy(Reductions, Operators):
    """A plan's cells by a part of their date, or by period.

    With an operator, each cell meets the cell of the other side that has its group's label.
    """

    #: Makes a NumPy value on the left give way.
    __array_ufunc__ = None

    def __init__(self, subject: Plan, by: str) -> None:
        self._subject = subject
        self._by = by

    def cumsum(
        self,
        dim: str | None = None,
        missing: Missing | None = None,
        dtype: DTypeLike | None = None,
        reverse: bool = False,
        *,
        skipna: bool | None = None,
    ) -> Plan:
        """A running total that starts again with each group. See `Plan.cumsum`."""
        return self._subject._cumsum(dim or self._dim, missing, dtype, reverse, skipna, by=self._by)

    def polyfit(self, dim: str, deg: int) -> Fit:
        """A fit for each group. See `Plan.polyfit`."""
        return Fit(self._subject._then("polyfit", dim=dim, deg=deg, by=self._by))

    def fillna(self, value: Operand) -> Plan:
        """Replaces each missing cell with its group's cell of `value`, such as a climatology."""
        return self._subject._then("fillna", value=self._subject._operand(value), by=self._by)

    def __repr__(self) -> str:
        return f"<halocline.GroupBy {self._subject._step} by {self._by}>"

    @property
    def _dtype(self) -> np.dtype[Any]:
        return self._subject.dtype

    def _reduce(self, op: str, dim: Dims, **arguments: object) -> Plan:
        dims = self._subject.dims if dim is ... else dim
        return self._subject._reduce(op, dims, by=self._by, **arguments)

    @property
    def _dim(self) -> str:
        return self._subject._dims_of(self._by.rpartition(".")[0] or self._by)[0]

    def _has_values(self, window: int) -> Reductions:
        """Whether each cell has a value, and a window that passes neither end."""
        known = self._subject.notnull()
        everywhere = known | True
        for by in {window // 2, -((window - 1) // 2)} - {0}:
            known = known & everywhere.shift({self._dim: by}, fill_value=False)
        return GroupBy(known, self._by)

    def _mapped(self, function: Callable[[Plan], Plan]) -> GroupBy:
        return GroupBy(function(self._subject), self._by)

    def _binary(self, op: str, other: Operand, reflected: bool = False) -> Plan:
        operand = self._subject._operand(other)
        return self._subject._then(op, other=operand, reflected=reflected, by=self._by)
