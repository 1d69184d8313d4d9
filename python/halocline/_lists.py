"""Selections that are no box: strides, lists, masks and points. Their cells move, in a job."""

from __future__ import annotations

import base64
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from ._builder import Builder
from ._labels import encode_coord
from ._marks import unpacked
from ._select import MISSING, label
from ._session import Json
from .errors import Invalid

if TYPE_CHECKING:
    from .plan import Plan

FEW_INDICES = 1024


def take(plan: Plan, indexers: Mapping[str, Any], near: Mapping[str, Any] | None) -> Plan:
    """Takes lists of indices, or with `near` of labels. DataArrays on one dimension are points."""
    for to, lists in by_dimension(indexers).items():
        indices, labels = {}, []
        for dim, given in lists.items():
            if given.dtype.kind == "b":
                plan = fitted(plan, given.rename({to: dim}) if to != dim else given, dim)
                indices[dim] = _written(np.flatnonzero(given.values))
            elif near is not None:
                labels.append(encode_coord(dim, xr.Variable(to, _alike(given.values))))
            elif given.size and given.dtype.kind not in "iu":
                raise Invalid(f"isel takes whole numbers, not {given.dtype}; use sel for labels")
            else:
                indices[dim] = _written(given.values)
        rule = {**near, "tolerance": label(near["tolerance"])} if near else {}
        found = {"labels": labels, **rule} if labels else {}
        plan = plan._then("take", indices=indices, **found, points=to)
        for given in lists.values():
            if to not in lists and given.dtype.kind != "b":
                plan = with_coords_of(plan, given)
    return plan


def _written(indices: NDArray[Any]) -> list[int] | str:
    """A long list goes as its bytes, which take far less time and memory to parse."""
    if len(indices) <= FEW_INDICES or indices.max() > np.iinfo(np.int64).max:
        return list(indices.tolist())
    return base64.b64encode(indices.astype("<i8").tobytes()).decode()


def by_dimension(indexers: Mapping[str, Any]) -> dict[str, dict[str, xr.DataArray]]:
    """Lists, by the dimension of the result along which they lie."""
    found: dict[str, dict[str, xr.DataArray]] = {}
    for dim, indexer in indexers.items():
        if np.ndim(indexer) != 1:
            raise Invalid(
                f"a list for {dim!r} has one dimension, not {np.ndim(indexer)}; for another place "
                f'in each column, use where(x.coordinate("{dim}") == places).max("{dim}")'
            )
        given = indexer.compute() if isinstance(indexer, Builder) else indexer
        if not isinstance(given, xr.DataArray):
            dims, attrs = getattr(given, "dims", dim), getattr(given, "attrs", None)
            given = xr.DataArray(unwrapped(given), dims=dims, attrs=attrs)
        found.setdefault(str(given.dims[0]), {})[dim] = given
    for to, lists in found.items():
        labels = [it[to].variable for it in lists.values() if to in it.coords]
        if not all(it.equals(labels[0]) for it in labels):
            raise Invalid(f"the lists' coordinates differ on {to!r}; give them the same labels")
    return found


def _alike(labels: Any) -> Any:
    """Labels in one type. Python's own objects become numbers or text, as one would by itself."""
    if labels.dtype != object or all(hasattr(it, "calendar") for it in labels):
        return labels
    return np.array([MISSING if it is None else label(it) for it in labels])


def as_list(dim: str, one: Any) -> xr.DataArray:
    """One label as a list of one, with any attributes that it has."""
    one = one.compute() if isinstance(one, Builder) else one
    return xr.DataArray(np.ravel(one), dims=dim, attrs=getattr(one, "attrs", None))


def new_labels(name: str, given: xr.DataArray) -> Json:
    """A list as a result's coordinate. Like a dimension's own, it is decoded but for its range."""
    return encode_coord(name, unpacked(given.variable, valid_range=False))


def with_coords_of(plan: Plan, given: xr.DataArray) -> Plan:
    """The plan with those of a list's coordinates that it lacks."""
    own = plan._coord_dims
    return plan.assign_coords(
        {str(k): it.variable for k, it in given.coords.items() if k not in own}
    )


def fitted(plan: Plan, mask: xr.DataArray, dim: str) -> Plan:
    """The same plan, which is refused unless it has a mask's length and labels on a dimension."""
    have_labels = dim in mask.coords and dim in plan._coord_dims
    if have_labels and not plan._coord(dim).variable.equals(mask[dim].variable):
        raise Invalid(f"the mask's coordinate {dim!r} is not the array's")
    return plan._then("expect", sizes={dim: mask.sizes[dim]})


def dropped(plan: Plan, cond: object) -> Plan:
    """Leaves out each index at which `cond` is nowhere true."""
    if not isinstance(cond, Builder | xr.DataArray):
        raise Invalid("with drop=True, the condition is a plan or a DataArray")
    truth: Any = cond != 0
    for dim in truth.dims:
        others = [other for other in truth.dims if other != dim]
        mask = (truth.any(others) if others else truth).compute()
        kept = np.flatnonzero(mask.values)
        is_run = len(kept) > 0 and kept[-1] - kept[0] < len(kept)
        plan = fitted(plan, mask, dim).isel({dim: slice(kept[0], kept[-1] + 1) if is_run else kept})
    return plan


def unwrapped(values: Any) -> Any:
    """An array with a mask only if that hides something, since xarray makes such arrays floats."""
    return values if np.ma.is_masked(cells := np.asanyarray(values)) else np.asarray(cells)
