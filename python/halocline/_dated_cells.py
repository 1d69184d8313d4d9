"""A dataset's variables of dates and durations, such as bounds, to and from stored numbers."""

from __future__ import annotations

import json
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.coders import CFDatetimeCoder, CFTimedeltaCoder
from xarray.coding.common import lazy_elemwise_func

from ._dates import NANOSECONDS, as_numbers
from ._native import library
from ._session import Json
from ._storage import PACKING
from ._types import Variable
from .errors import Invalid

if TYPE_CHECKING:
    from .plan import Plan

CLOCK = ("units", "calendar")
#: The nanoseconds in each unit that xarray reads, from the longest.
UNITS = {f"{name}s": int(length) for name, length in NANOSECONDS.items()} | {"nanoseconds": 1}


@dataclass(frozen=True)
class Clock:
    """Units of time, in a spelling that xarray reads as the cluster reads the stored one."""

    attrs: Json
    #: How many of these make a stored unit, such as a week.
    factor: int = 1


def read_clock(plan: Plan, attrs: Json) -> Clock | None:
    """Asks the cluster of any plan what some units mean, if they give dates."""
    if not _are_dates(attrs):
        return None
    ticks = {f"halocline:{it}": ((), it, _clock(attrs)) for it in (0, 1)}
    coords = plan.drop_vars(list(plan._coord_dims)).assign_coords(ticks)._outline.coords
    origin, after = (coords[it].values[()] for it in ticks)
    if isinstance(origin, np.number):
        return None
    step = int(np.timedelta64(after - origin, "ns").astype("int64"))
    unit = next(name for name, length in UNITS.items() if step % length == 0)
    calendar = coords["halocline:0"].encoding.get("calendar", "standard")
    return Clock({"units": f"{unit} since {origin}", "calendar": calendar}, step // UNITS[unit])


def decoded(plan: Plan, name: str, cells: Variable) -> Variable:
    """Dates, and what xarray has marked as durations. Units that give neither stay numbers."""
    # Under Dask, xarray writes units only along with a type.
    typed = {"dtype": "float64" if cells.dtype.kind == "f" else "int64"} if cells.chunks else {}
    if str(cells.attrs.get("dtype")).startswith("timedelta64"):
        with suppress(ValueError, OverflowError):
            lengths = CFTimedeltaCoder().decode(cells, name)
            lengths.encoding |= typed
            return lengths
    if clock := read_clock(plan, cells.attrs):
        with suppress(ValueError, OverflowError):
            ends = [...] if cells._in_memory else [(0,) * cells.ndim, (-1,) * cells.ndim]
            dtype = _dates(clock, None, np.array([cells[it].values for it in ends])).dtype
            # Under Dask each block must have that type, whatever its own dates are.
            decode = partial(_dates, clock, None if cells.chunks is None else dtype)
            data = lazy_elemwise_func(cells._data, decode, dtype)
            attrs = {name: it for name, it in cells.attrs.items() if name not in CLOCK}
            return xr.Variable(cells.dims, data, attrs, cells.encoding | clock.attrs | typed)
    return cells


def _dates(clock: Clock, dtype: np.dtype[Any] | None, cells: NDArray[Any]) -> NDArray[Any]:
    """A missing cell is NaT, or NaN among cftime's dates, where xarray would give the origin."""
    numbers = np.ravel(cells) * np.int64(clock.factor)
    is_missing = np.isnan(numbers)
    if dtype is not None and is_missing.all():
        return np.full(np.shape(cells), _missing(dtype), dtype)
    numbers[is_missing] = next(iter(numbers[~is_missing]), 0)
    coder = CFDatetimeCoder(use_cftime=dtype == np.dtype(object) or None)
    dates = np.array(coder.decode(xr.Variable("cell", numbers, clock.attrs)).values)
    if dtype is not None and dates.dtype.kind != dtype.kind:
        raise Invalid("only some of the dates fit datetime64; use compute(), or select fewer")
    dates[is_missing] = _missing(dates.dtype)
    return dates.reshape(np.shape(cells))


def _missing(dtype: np.dtype[Any]) -> float | None:
    """Under Dask, xarray does not take None for missing."""
    return np.nan if dtype.kind == "O" else None


def encoded(array: xr.DataArray, owner: xr.DataArray | None, stored: Plan | None) -> xr.DataArray:
    """Times as numbers, like those that are `stored`. New bounds take their `owner`'s units."""
    name, cells = str(array.name), array.variable
    due = {} if stored is None else _clock(stored.attrs)
    if owner is not None:
        given = _clock(owner.encoding | owner.attrs)
        if stored is not None and _are_dates(given) and not _are_dates(due):
            # An earlier release may have stored them as plain days.
            labels = stored.to_xarray(decode_times=False).coords
            due = _inherited(due, labels[owner.name].attrs if owner.name in labels else {})
        if cells.dtype.kind == "m" and _are_dates(given):
            cells = as_numbers(cells.compute(), name)
        if cells.dtype.kind not in "mMO":
            # xarray decodes a coordinate, and leaves its `climatology` as numbers.
            cells = cells.copy(deep=False)
            attrs = {
                k: it for k, it in cells.attrs.items() if k != "dtype" or not _are_dates(given)
            }
            cells.attrs = attrs | _inherited(attrs, given)
            if owner.dtype.kind in "mMO":
                cells = CFTimedeltaCoder("ns", True).decode(CFDatetimeCoder().decode(cells))
            elif (
                stored is not None
                and _clock(cells.attrs) != due
                and attrs.keys().isdisjoint(PACKING)
            ):
                cells = decoded(stored, name, cells.compute())
    if cells.dtype.kind not in "mMO":
        numeric = xr.DataArray(cells, array.coords, name=array.name)
        numeric.encoding = cells.encoding
        return numeric

    clock, cells = None, cells.compute()
    if stored is not None:
        clock = read_clock(stored, due) or Clock(due)
    elif owner is not None and owner.dtype.kind in ("m" if cells.dtype.kind == "m" else "MO"):
        clock = Clock(_clock(as_numbers(owner.variable, name).attrs))
    dtype = stored.dtype if stored is not None else _type(cells, is_bounds=owner is not None)
    cells.encoding |= clock.attrs if clock else {}
    numbers = as_numbers(cells, name)
    if numbers.dtype != object:
        numbers = _counted(numbers, cells.isnull().values, clock)
        if np.array_equal(whole := np.nan_to_num(numbers.values).astype(dtype), numbers.values):
            numbers = numbers.copy(data=whole)
        if stored is not None and clock and numbers.attrs["units"] == clock.attrs.get("units"):
            numbers.attrs.pop("calendar", None)
            numbers.attrs |= due
    return xr.DataArray(numbers, array.coords, name=array.name)


def _counted(numbers: Variable, is_missing: NDArray[Any], clock: Clock | None) -> Variable:
    """With NaN for missing times, and in the clock's unit, where xarray has chosen a finer one."""
    cells, attrs, parts = numbers.values, dict(numbers.attrs), 1
    if clock and (due := str(clock.attrs.get("units"))).split()[0] in UNITS:
        is_dated, decode = " since " in due, CFDatetimeCoder().decode
        ends = [xr.Variable((), 0, _clock(attrs) | {"units": it}) for it in (due, attrs["units"])]
        if not is_dated or decode(ends[0]).equals(decode(ends[1])):
            own = attrs["units"].split()[0].lower().removesuffix("s")
            parts = clock.factor * UNITS[due.partition(" ")[0]] // UNITS[f"{own}s"]
            attrs["units"] = due
    if parts != 1 or is_missing.any():
        cells = np.where(is_missing, np.nan, cells / parts)
    return xr.Variable(numbers.dims, cells, attrs)


def _type(times: Variable, is_bounds: bool) -> np.dtype[Any]:
    """That of their file. Other bounds are floats, as later ones may be halves."""
    return np.dtype(str(np.dtype(times.encoding.get("dtype", float if is_bounds else int))))


def _clock(attrs: Json) -> Json:
    return {name: attrs[name] for name in CLOCK if name in attrs}


def _are_dates(attrs: Json) -> bool:
    return " since " in str(attrs.get("units")).lower()


def _inherited(bounds: Json, owner: Json) -> Json:
    """The units and calendar of bounds, as an import finds them."""
    both = [{k: str(it) for k, it in _clock(attrs).items()} for attrs in (bounds, owner)]
    clock: Json = json.loads(library().inherit_units(json.dumps(both).encode()))
    return clock
