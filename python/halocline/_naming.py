"""Steps that change names, coordinates or attributes, and no cell."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Any, Literal

import numpy as np

from ._builder import Builder, names
from .errors import Invalid

if TYPE_CHECKING:
    from .plan import Plan


class Naming(Builder):
    """They cost nothing within a calculation. By themselves, they copy the array."""

    def rename(self, new_names: Mapping[str, str] | None = None, /, **more: str) -> Plan:
        """Renames dimensions and coordinates, as in `latitude="lat"`."""
        if isinstance(new_names, str):
            raise Invalid("a plan has no name; give one to submit, or rename what compute() gives")
        return self._then("rename", names={**(new_names or {}), **more})

    def assign_attrs(self, attrs: Mapping[str, Any] | None = None, /, **more: Any) -> Plan:
        """Sets attributes, as in `(sst - 273.15).assign_attrs(units="degC")`."""
        from ._labels import plain  # noqa: PLC0415 - xarray is slow to import.

        return self._then("assign_attrs", attrs=plain({**(attrs or {}), **more}))

    def drop_attrs(self) -> Plan:
        """Drops the array's attributes. Its coordinates keep theirs."""
        return self._then("drop_attrs")

    def assign_coords(self, coords: Mapping[str, Any] | None = None, /, **more: Any) -> Plan:
        """Adds or replaces coordinates, as in `lon=sst.lon - 180`. They go with the plan."""
        import xarray as xr  # noqa: PLC0415 - xarray is slow to import.

        plan = self._itself
        for name, given in {**(coords or {}), **more}.items():
            value = given(self) if callable(given) else given
            value = value.variable if isinstance(value, xr.DataArray) else value
            coord = xr.Dataset(coords={name: value})[name].variable
            # A result has the coordinates of all its operands.
            carrier = xr.DataArray(np.ones(coord.shape, bool), {name: coord}, coord.dims)
            plan = plan.drop_vars(name, errors="ignore")
            plan = plan.where(carrier, plan)
        return plan

    def drop_vars(
        self, coords: str | Iterable[str], *, errors: Literal["raise", "ignore"] = "raise"
    ) -> Plan:
        """Drops coordinates."""
        if errors not in ("raise", "ignore"):
            raise Invalid(f'errors is "raise" or "ignore", not {errors!r:.40}')
        given = names(coords.keys() if isinstance(coords, Mapping) else coords)
        dropped = [it for it in given if errors == "raise" or it in self._itself.coords]
        return self._then("drop_vars", names=dropped) if dropped else self._itself
