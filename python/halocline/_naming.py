"""Steps that change names, coordinates or attributes, and no cell."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Any, Literal

import numpy as np

from ._builder import Builder, names, values
from .errors import Invalid

if TYPE_CHECKING:
    from ._types import Variable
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

    def assign_coords(self, coords: Mapping[str, Any] | None = None, **more: Any) -> Plan:
        """Adds or replaces coordinates, as in `lon=sst.lon - 180`. They go with the plan."""
        import xarray as xr  # noqa: PLC0415 - xarray is slow to import.

        old = self._itself
        new: dict[str, Variable] = {}
        # The labels that the array must have before its coordinates are replaced, and after.
        before: dict[str, Variable] = {}
        after: list[tuple[str, Variable]] = []
        for name, given in {**(coords or {}), **more}.items():
            value = given(self) if callable(given) else given
            value = value.compute() if isinstance(value, Builder) else value
            is_labelled = isinstance(value, xr.DataArray)
            coord = xr.Dataset(coords={name: value.variable if is_labelled else value})[name]
            if name in old.dims and coord.dims != (name,):
                raise Invalid(f"the coordinate {name!r} must run along that dimension alone")
            if lacking := [dim for dim in coord.dims if dim not in old.dims]:
                raise Invalid(
                    f"the coordinate {name!r} runs along {lacking[0]!r}, which is not among the "
                    f"dimensions {old.dims}; give it as (dimension, values)"
                )
            new[name] = coord.variable
            for dim in map(str, coord.dims):
                if not (is_labelled and dim in value.coords):
                    continue
                if old._has_labels(dim, theirs := value[dim].variable):
                    before[dim] = theirs
                elif dim != name:
                    after.append((dim, theirs))
        plan = old
        # A value that was made for today's labels is of no use to a run that has others.
        for dim, index in before.items() if self._step.is_latest else ():
            plan = _meeting(plan, dim, index)
        for name, variable in new.items():
            plan = _meeting(plan.drop_vars(name, errors="ignore"), name, variable)
        for dim, index in after:
            plan = _meeting(plan, dim, index)
        return plan

    def drop_vars(
        self, coords: str | Iterable[str], *, errors: Literal["raise", "ignore"] = "raise"
    ) -> Plan:
        """Drops coordinates."""
        if errors not in ("raise", "ignore"):
            raise Invalid(f'errors is "raise" or "ignore", not {errors!r:.40}')
        given = names(coords.keys() if isinstance(coords, Mapping) else coords)
        dropped = [it for it in given if errors == "raise" or it in self._itself._coord_dims]
        return self._then("drop_vars", names=dropped) if dropped else self._itself


def _meeting(plan: Plan, name: str, coord: Variable) -> Plan:
    """The plan with this coordinate. If it labels a dimension, any that the plan has must agree."""
    import xarray as xr  # noqa: PLC0415 - xarray is slow to import.

    # A result has the coordinates of all its operands.
    carrier = xr.DataArray(np.ones(coord.shape, bool), {name: coord.copy()}, coord.dims)
    return plan._then("where", cond=values(carrier), other=plan._step)
