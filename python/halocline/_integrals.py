"""The trapezoidal rule along a coordinate."""

from __future__ import annotations

from typing import TYPE_CHECKING

from ._builder import Builder, one_name

if TYPE_CHECKING:
    from .plan import Plan


class Integrals(Builder):
    """They work in float64. As in xarray, a missing cell makes all that it enters missing.

    `datetime_unit`, such as "D", is what times are measured in. It is "s" unless given.
    """

    def integrate(self, coord: str, datetime_unit: str | None = None) -> Plan:
        """The integral over a coordinate's dimension. To stop at the sea floor, `fillna(0)`."""
        coord = one_name(coord, "integrate")
        return self._then("integrate", coord=coord, datetime_unit=datetime_unit)

    def cumulative_integrate(self, coord: str, datetime_unit: str | None = None) -> Plan:
        """The integral from the first cell, where it is 0, up to each cell."""
        coord = one_name(coord, "cumulative_integrate")
        return self._then("cumulative_integrate", coord=coord, datetime_unit=datetime_unit)
