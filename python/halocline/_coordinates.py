"""A plan's coordinates, as xarray's own objects that refuse changes.

In xarray, `x.lon.attrs["units"] = ...` changes `x`. Here it could not reach the job, so it raises.
Whatever is computed or copied from a coordinate is an ordinary DataArray.
"""

from __future__ import annotations

import copy
from collections.abc import Hashable
from typing import Any, NoReturn

import numpy as np
import xarray as xr
from xarray.core.coordinates import DataArrayCoordinates

from ._frozen import frozen
from .errors import Invalid

ADVICE = "give a changed copy of the coordinate to assign_coords, or use drop_vars"


def _refuse(*arguments: object, **named: object) -> NoReturn:
    raise Invalid(f"a plan or a stored array cannot be changed in place; {ADVICE}")


def _read_only(plain: type) -> type:
    class ReadOnly(plain):  # type: ignore[misc]
        __slots__ = ()

        def __new__(cls, *arguments: Any, **named: Any) -> Any:
            """xarray makes results with `type(self)(...)`, and those are the user's to change."""
            return plain(*arguments, **named)

        def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
            return copy.copy, (self.copy(deep=False),)

        def __setattr__(self, name: str, value: object) -> None:
            if not name.startswith("_"):
                _refuse()
            super().__setattr__(name, value)

    ReadOnly.__name__ = plain.__name__
    return ReadOnly


_READ_ONLY: dict[type, type] = {
    plain: _read_only(plain) for plain in (xr.Variable, xr.IndexVariable)
}


def coordinate(outline: xr.DataArray, name: Hashable) -> xr.DataArray:
    """One coordinate, or a part of its dates such as "time.month"."""
    found: xr.DataArray = outline.coords[name].copy()
    variable = found.variable
    variable._attrs = frozen(variable.attrs, ADVICE)
    variable._encoding = frozen(variable.encoding, ADVICE)
    if isinstance(variable._data, np.ndarray):
        variable._data.flags.writeable = False
    variable.__class__ = _READ_ONLY[type(variable)]
    return found


class Coordinates(DataArrayCoordinates[xr.DataArray]):
    """All coordinates of an outline."""

    __slots__ = ()

    def __getitem__(self, key: Hashable) -> xr.DataArray:
        return coordinate(self._data, key)

    __setitem__ = __delitem__ = update = _refuse
