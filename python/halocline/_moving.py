"""Steps that move cells to other places."""

from __future__ import annotations

from collections.abc import Iterable, Mapping, Sequence
from types import EllipsisType
from typing import TYPE_CHECKING, Any, Literal

import numpy as np

from ._builder import Builder, Operand, in_cells, names
from ._indexing import Indexers
from .errors import Invalid

if TYPE_CHECKING:
    import xarray as xr

    from .plan import Plan


class Moving(Builder):
    """Unlike a scan or a stencil, these send the cells that they take across the network."""

    def transpose(self, *dims: str | EllipsisType) -> Plan:
        """Reorders the dimensions. `...` stands for the others, and with none they are reversed."""
        order = [it for it in dims if it is not ...]
        if unnamed := [it for it in order if not isinstance(it, str)]:
            raise Invalid(f"transpose takes the names of dimensions, not {unnamed[0]!r:.40}")
        if not dims:
            order = list(reversed(self._itself.dims))
        elif ... in dims:
            at = dims.index(...)
            order[at:at] = [it for it in self._itself.dims if it not in order]
        return self._then("transpose", dims=order)

    @property
    def T(self) -> Plan:
        """The same, with the dimensions reversed."""
        return self.transpose()

    def chunk(self, chunks: Mapping[str, int] | None = None, **more: int) -> Plan:
        """Gives dimensions other chunk lengths, as in `time=365`. -1 is the whole dimension."""
        return self._then("chunk", chunks={**(chunks or {}), **more})

    def expand_dims(self, dim: Any = None, axis: int | None = None, **more: Any) -> Plan:
        """Repeats the cells along new dimensions: "member", `member=3` or `depth=[0, 10]`."""
        new = {**(dim if isinstance(dim, Mapping) else dict.fromkeys(names(dim or []), 1)), **more}
        plan = self._itself
        for name, labels in reversed(new.items()):
            size = len(labels) if np.ndim(labels) else labels
            plan = plan._then("expand_dims", dim=name, size=size)
            plan = plan.assign_coords({name: _index(name, labels)}) if np.ndim(labels) else plan
        if not axis:
            return plan
        order = list(self._itself.dims)
        if len(new) != 1 or not -len(order) - 1 <= axis <= len(order):
            raise Invalid(f"axis places one new dimension among {len(order)}, and cannot be {axis}")
        order.insert(axis % (len(order) + 1), *new)
        return plan.transpose(*order)

    def broadcast_like(self, other: Plan | xr.DataArray) -> Plan:
        """Repeats the cells along the dimensions that only `other` has."""
        others = [str(name) for name in other.coords if name not in other.dims]
        everywhere = other.drop_vars(others).isin([]) == 0
        return self._itself.where(everywhere, self._itself).transpose(*map(str, other.dims), ...)

    def roll(self, shifts: Indexers = None, roll_coords: bool = False, **more: int) -> Plan:
        """Shifts cells, and brings those that fall off one end back at the other."""
        plan = self._itself
        for dim, by in {**(shifts or {}), **more}.items():
            plan = plan._then("roll", dim=dim, by=in_cells("a roll", by), roll_coords=roll_coords)
        return plan

    def pad(
        self,
        pad_width: Indexers = None,
        mode: Literal["constant", "edge", "wrap", "reflect", "symmetric"] = "constant",
        constant_values: Operand | None = None,
        *,
        keep_attrs: bool | None = None,
        **more: int | tuple[int, int],
    ) -> Plan:
        """Adds cells at the ends of dimensions, as in `lon=2` or `time=(1, 0)`."""
        fill: object = constant_values
        if isinstance(fill, np.datetime64 | np.timedelta64) and not np.isnat(fill):
            raise Invalid(f"constant_values is a number in the array's units, not {fill!r}")
        fill = fill.item() if isinstance(fill, np.generic) else fill
        if not isinstance(fill, int | float | None):
            raise Invalid("constant_values is one number; pad each side by itself for others")
        plan, rule = self._itself, {"mode": mode, "fill_value": self._operand(fill)}
        for dim, width in {**(pad_width or {}), **more}.items():
            before, after = width if isinstance(width, Sequence) else (width, width)
            plan = plan._then("pad", dim=dim, before=before, after=after, **rule)
        return plan.drop_attrs() if keep_attrs is False else plan

    def sortby(self, variables: Any, ascending: bool = True) -> Plan:
        """Sorts by coordinates, or by DataArrays of one dimension. The first counts most."""
        from ._lists import fitted  # noqa: PLC0415 - xarray is slow to import.

        plan, keys = self._itself, dict[str, list[Any]]()
        for given in variables if isinstance(variables, list) else [variables]:
            key = (plan[given] if isinstance(given, str) else given).compute()
            if key.ndim != 1:
                raise Invalid(f"sortby takes arrays of one dimension, not {key.ndim}")
            plan = fitted(plan, key, key.dims[0])
            keys.setdefault(key.dims[0], []).insert(0, key.values)
        return plan.isel(
            {dim: np.lexsort(it)[:: 1 if ascending else -1] for dim, it in keys.items()}
        )

    def interp(
        self,
        coords: Indexers = None,
        method: Literal["linear", "nearest"] = "linear",
        **more: Any,
    ) -> Plan:
        """The values at other labels, in float64. They are missing outside the array's own.

        DataArrays that share a dimension are read side by side, as the points of a track.
        """
        # xarray is slow to import.
        from ._lists import as_list, by_dimension, new_labels, with_coords_of  # noqa: PLC0415

        plan, wanted = self._itself, {**(coords or {}), **more}
        single = {dim: as_list(dim, it) for dim, it in wanted.items() if not np.ndim(it)}
        for lists in by_dimension(wanted | single).values():
            written = [new_labels(dim, it) for dim, it in lists.items()]
            plan = plan._then("interp", coords=written, method=method)
            for given in lists.values():
                plan = with_coords_of(plan, given)
        return plan.isel(dict.fromkeys(single, 0)) if single else plan

    def interp_like(
        self, other: Plan | xr.DataArray, method: Literal["linear", "nearest"] = "linear"
    ) -> Plan:
        """`interp` to the labels that `other` has on the dimensions that both have."""
        shared = [dim for dim in self._itself.dims if dim in other.dims and dim in other.coords]
        return self.interp({dim: other[dim].variable for dim in shared}, method=method)


def concat(objs: Iterable[Operand], dim: Any) -> Plan:
    """Joins arrays along a dimension, as `xarray.concat`. The first must be a plan.

    A new dimension comes first. It may be given as a DataArray or a pandas Index of its labels.
    """
    others = iter(objs)
    first = next(others, None)
    if not isinstance(first, Moving):
        raise Invalid("halocline.concat takes a list that begins with a plan or a stored array")
    name = dim if isinstance(dim, str) else getattr(dim, "dims", [getattr(dim, "name", None)])[0]
    joined = first._then("concat", others=[first._operand(it) for it in others], dim=name)
    return joined if isinstance(dim, str) else joined.assign_coords({name: _index(name, dim)})


def _index(dim: str, labels: Any) -> tuple[str, Any, Mapping[str, Any]]:
    """Labels as the coordinate of a dimension, with any attributes that they have."""
    from ._lists import unwrapped  # noqa: PLC0415 - xarray is slow to import.

    return dim, unwrapped(labels), getattr(labels, "attrs", {})
