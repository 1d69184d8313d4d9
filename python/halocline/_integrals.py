"""The trapezoidal rule along a coordinate, as sums of weighted cells."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ._builder import Builder, Operand
from .errors import Invalid

if TYPE_CHECKING:
    from .plan import Plan


class Integrals(Builder):
    """They work in float64. As in xarray, a missing cell makes all that it enters missing.

    `datetime_unit`, such as "D", is what times are measured in. It is "s" unless given.
    """

    def integrate(self, coord: str, datetime_unit: str | None = None) -> Plan:
        """The integral over a coordinate's dimension. To stop at the sea floor, `fillna(0)`."""
        dim, steps = self._steps(coord, datetime_unit)
        weights = (np.append(steps, 0) + np.append(0, steps)) / 2
        return (self._itself * _along(dim, weights)).sum(dim, skipna=False).drop_attrs()

    def cumulative_integrate(self, coord: str, datetime_unit: str | None = None) -> Plan:
        """The integral from the first cell, where it is 0, up to each cell."""
        dim, steps = self._steps(coord, datetime_unit)
        wide = self._itself.astype(float)
        areas = (wide + wide.shift({dim: 1})) * _along(dim, np.append(0, steps) / 2)
        is_later = _along(dim, np.arange(len(steps) + 1) > 0)
        return areas.where(is_later, 0).cumsum(dim, missing="propagate").drop_attrs()

    def _steps(self, name: str, unit: str | None) -> tuple[str, NDArray[np.float64]]:
        coord = self._itself[name]
        if coord.ndim != 1 or coord.dtype.kind in "SU":
            raise Invalid(f"{name!r} must be numbers or times along one dimension")
        if coord.dtype.kind in "biuf":
            if unit is not None:
                raise Invalid(f"{name!r} does not hold times; leave out datetime_unit")
            # Python's integers neither wrap nor round when they are subtracted.
            exact = coord.values.astype(float if coord.dtype.kind == "f" else object)
            return coord.dims[0], np.diff(exact).astype(float)
        try:
            one = np.timedelta64(1, "s" if unit is None else unit).astype("m8[ns]", casting="safe")  # type: ignore[call-overload]
        except TypeError:
            raise Invalid(f"datetime_unit is W, D, h, m, s, ms, us or ns, not {unit!r}") from None
        if coord.isnull().any():
            raise Invalid(f"cannot measure along {name!r}: it has missing values")
        steps = np.diff(coord.values)
        return coord.dims[0], (steps.astype("m8[us]") if steps.dtype == object else steps) / one


def _along(dim: str, cells: NDArray[Any]) -> Operand:
    import xarray as xr  # noqa: PLC0415 - xarray is slow to import.

    return xr.Variable(dim, cells)
