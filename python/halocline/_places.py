"""Checks that a grid's cells lie where some weights expect them."""

from __future__ import annotations

import re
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
#: The most distances to measure from cells that take from afar. Past that, those are sampled.
COMPARISONS = 1 << 26

#: A grid's coordinates, and the lengths of its dimensions.
Grid = tuple[Mapping[str, Any], Mapping[str, int]]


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
    if not (set(listed) <= set(file.variables) and (places := _places(coords, sizes))):
        return
    used = file[index].values.astype(int) - 1
    lat, lon = (it[used] for it in places)
    y, x = (_degrees(file[it])[used] for it in listed)
    east = ((lon - x + 180) % 360 - 180) * np.cos(np.deg2rad(y))
    if (is_apart := np.hypot(lat - y, east) > DEGREES).any():
        at = is_apart.argmax()
        raise Invalid(
            f"the weights are for a {side} whose cell {used[at]} is at ({y[at]:g}, {x[at]:g}), not "
            f"({lat[at]:g}, {lon[at]:g}); put the {side} in their order, or, if it is the same "
            f"grid, give the weights as a Dataset without {' and '.join(listed)}"
        )


def check_near(file: xr.Dataset, source: Grid, target: Grid) -> None:
    """Refuses weights by which a cell takes only from far away, as those of another grid do.

    A cell beyond the source or its mask may take from afar, but not past other cells that have
    weights. Cells that the file places itself need no such check.
    """
    if {"yc_a", "xc_a", "yc_b", "xc_b"} <= set(file.variables):
        return
    old, new = _points(*source), _points(*target)
    if old is None or new is None:
        return
    has_weight = abs(file["S"].values) > 0
    rows, columns = (file[it].values[has_weight].astype(int) - 1 for it in ("row", "col"))
    slack = _diagonals(old)[columns] + _diagonals(new)[rows] + np.deg2rad(DEGREES)
    _check_centred(old, new, rows, columns, file["S"].values[has_weight])
    old, new = old.reshape(-1, 3), new.reshape(-1, 3)
    # By how much each cell's nearest source lies beyond its neighbours.
    excess = np.full(len(new), np.nan)
    np.fmin.at(excess, rows, np.linalg.norm(old[columns] - new[rows], axis=1) - slack)
    far, used = np.flatnonzero(excess > 0), old[np.unique(columns)]
    for row in far[:: len(far) * len(used) // COMPARISONS + 1]:
        if (np.linalg.norm(used - new[row], axis=1) < excess[row]).any():
            raise Invalid(
                f"the weights are not for these grids: the target's cell {row} takes from cell "
                f"{columns[rows == row][0]} of the source, and from none that is near it; give the "
                "grids that the weights were made for, in the same order"
            )


def _check_centred(old: Any, new: Any, rows: Any, columns: Any, weights: Any) -> None:
    """Refuses weights by which most cells of a map take from one side, as on a shifted grid.

    Sound weights centre on their cell: closely if they are graded, and else to within half a source
    cell. Those at an edge or a coast do not, as the source has no cell there.
    """
    if old.ndim != 3 or new.ndim != 3 or min(*old.shape, *new.shape) < 3:
        return
    shape, edges = old.shape[:2], sum(new.shape[:2])
    sizes, new = _diagonals(new), new.reshape(-1, 3)
    cells, first = np.unique(rows, return_index=True)
    sums = [np.bincount(rows, weights * it[columns])[cells] for it in old.reshape(-1, 3).T]
    place = np.unravel_index(columns[first], shape)
    steps = np.stack([np.gradient(old, axis=axis)[place] for axis in (0, 1)], axis=1)
    with np.errstate(all="ignore"):
        away = new[cells] - np.transpose(sums / np.linalg.norm(sums, axis=0))
        shift = (steps @ away[..., None])[..., 0] / np.square(steps).sum(axis=-1)
    is_graded = (
        np.bincount(rows, weights != weights[first][np.searchsorted(cells, rows)])[cells] > 0
    )
    halves = np.sign(shift) / 2 * (is_graded[:, None] & (abs(shift) > 0.35))
    leans = np.where(abs(shift) > 0.6, shift.round(), halves) + 0
    # The middle of a large cell's area is a little nearer the equator than its label is.
    is_off = leans.any(axis=1) & (np.linalg.norm(away, axis=1) > sizes[cells] / 20)
    due = np.transpose(place) + shift.round()
    is_off &= ((due >= 0) & (due < shape)).all(axis=1)
    # A finer target takes from every source cell that it covers, unless that is masked.
    is_finer = sizes[cells] < _diagonals(old)[columns[first]] / 2
    # Graded weights beyond a coast lean ever more, and those of a shifted grid all alike.
    is_alike = is_graded & (abs(shift - np.median(shift, axis=0)) < 0.1).all(axis=1)
    is_off &= ~is_finer | is_alike | np.isin(due[:, 0] * shape[1] + due[:, 1], columns)
    ways, counts = np.unique(leans[is_off], axis=0, return_counts=True)
    if counts.max(initial=0) > max(len(cells) / 2, edges):
        raise Invalid(
            f"the weights are not for these grids: most of the target's cells lie "
            f"{ways[counts.argmax()].tolist()} source cells from those that they take from; give "
            "the grids that the weights were made for"
        )


def _places(coords: Mapping[str, Any], sizes: Mapping[str, int]) -> list[Any]:
    """The latitude and the longitude of each cell, if the grid has them."""
    pair = next((it for it in PAIRS if set(it) <= set(coords)), None) or _marked(coords)
    return [_degrees(coords[it].set_dims(dict(sizes))) for it in pair]


def _marked(coords: Mapping[str, Any]) -> list[str]:
    """The coordinates that CF's attributes mark as latitude and longitude, if just one is each."""

    def marks(attrs: Mapping[str, Any], name: str, way: str) -> bool:
        is_in_degrees = re.fullmatch(f"degrees?_?({way}|{way[0].upper()})", str(attrs.get("units")))
        return bool(is_in_degrees) or str(attrs.get("standard_name")) == name

    lats, lons = (
        [own for own, it in coords.items() if marks(it.attrs, *kind)]
        for kind in [("latitude", "north"), ("longitude", "east")]
    )
    return lats + lons if len(lats) == len(lons) == 1 else []


def _points(coords: Mapping[str, Any], sizes: Mapping[str, int]) -> Any:
    """The cells on a sphere of radius 1, in the grid's shape."""
    if not (places := _places(coords, sizes)):
        return None
    lat, lon = np.deg2rad(places).reshape(2, *sizes.values())
    return np.stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)], axis=-1)


def _diagonals(points: Any) -> Any:
    """The size of each cell, judged by its further neighbour along each axis."""
    squares = np.zeros(points.shape[:-1])
    for axis in range(squares.ndim):
        along = np.moveaxis(points, axis, 0)
        gaps = np.square(np.diff(along, axis=0, prepend=along[:1], append=along[-1:])).sum(axis=-1)
        squares += np.moveaxis(np.maximum(gaps[:-1], gaps[1:]), 0, axis)
    return np.sqrt(squares).ravel()


def _degrees(places: Any) -> Any:
    cells = places.values.astype(float).ravel()
    return np.rad2deg(cells) if str(places.attrs.get("units")).startswith("rad") else cells
