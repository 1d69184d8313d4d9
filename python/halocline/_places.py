"""Checks that a grid's cells lie where some weights expect them."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from ._builder import Builder
from .errors import Invalid

if TYPE_CHECKING:
    import xarray as xr

    from .plan import Plan

#: The names that a grid's latitude and longitude may have.
PAIRS = (["lat", "lon"], ["latitude", "longitude"])
#: Two places are the same within so many degrees, which is above the rounding of float32.
DEGREES = 1e-3


def map_coords(grid: Plan | xr.DataArray, dims: Sequence[str]) -> dict[str, Any]:
    """The coordinates that lie along these dimensions and no others."""
    along = (
        grid._coord_dims if isinstance(grid, Builder) else {k: grid[k].dims for k in grid.coords}
    )
    return {str(k): grid[k].variable for k, own in along.items() if set() < set(own) <= set(dims)}


def check_array(array: Plan, source: Mapping[str, Any]) -> None:
    """The cluster compares only the dimensions' own labels, which a curvilinear grid lacks."""
    for name, due in source.items():
        is_shared = name not in due.dims and name in array._coord_dims
        if is_shared and not array[name].variable.broadcast_equals(due):
            raise Invalid(f"the array's {name!r} differs from that of the Regridder's source")


def check_file(
    file: xr.Dataset, side: str, coords: Mapping[str, Any], sizes: Mapping[str, int]
) -> None:
    """Compares the cells that have weights with the file's centres, if it lists them."""
    end, index = {"source": ("a", "col"), "target": ("b", "row")}[side]
    listed = [f"yc_{end}", f"xc_{end}"]
    pair = next((it for it in PAIRS if set(it) <= set(coords)), None)
    if pair is None or not set(listed) <= set(file.variables):
        return
    used = file[index].values.astype(int) - 1
    lat, lon = (_degrees(coords[it].set_dims(dict(sizes)))[used] for it in pair)
    y, x = (_degrees(file[it])[used] for it in listed)
    east = ((lon - x + 180) % 360 - 180) * np.cos(np.deg2rad(y))
    if (is_apart := np.hypot(lat - y, east) > DEGREES).any():
        at = is_apart.argmax()
        raise Invalid(
            f"the weights are for a {side} whose cell {used[at]} is at ({y[at]:g}, {x[at]:g}), not "
            f"({lat[at]:g}, {lon[at]:g}); put the {side} in their order, or, if it is the same "
            f"grid, give the weights as a Dataset without {' and '.join(listed)}"
        )


def _degrees(places: Any) -> Any:
    cells = places.values.astype(float).ravel()
    return np.rad2deg(cells) if str(places.attrs.get("units")).startswith("rad") else cells
