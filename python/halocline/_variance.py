"""The variance of cells, of groups of them, or of weighted ones."""

from __future__ import annotations

import math
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, Protocol

import numpy as np

if TYPE_CHECKING:
    from ._reductions import Dims
    from .plan import Plan


class Averaged(Protocol):
    """Cells that have some kind of mean."""

    def mean(self, dim: Dims = None, *, skipna: bool | None = None) -> Plan: ...

    def _mapped(self, function: Callable[[Plan], Plan]) -> Averaged: ...

    def _less(self, totals: Plan) -> Averaged: ...


def variance(cells: Averaged, dtype: np.dtype[Any], dim: Dims, skipna: bool | None) -> Plan:
    """The mean squared distance from the mean, in float64, of cells of this type."""
    wide = cells._mapped(lambda x: x.astype(float))
    center = wide.mean(dim)
    distances = wide._less(center)
    result = distances._mapped(lambda x: x**2).mean(dim, skipna=skipna)
    if dtype.itemsize == 8:
        # The mean's rounding error is as large as the last digits of such cells. It is the mean
        # of the distances, and has added its square to the result.
        result = (result - distances.mean(dim) ** 2).clip(min=0)
    # An infinity less an infinite mean is NaN, which the mean of the squares has left out.
    return result.where(abs(center) < math.inf)


def narrowed(result: Plan, dtype: np.dtype[Any]) -> Plan:
    """Rounds a float64 result to `dtype`, if that is a float."""
    return result.astype(dtype) if dtype.kind == "f" else result
