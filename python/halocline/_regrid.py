"""Regridding by the weights that ESMF, or xESMF, has written to a file."""

from __future__ import annotations

import hashlib
import math
import os
from collections.abc import Sequence
from contextlib import suppress
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ._builder import Builder, names, narrowed
from ._places import PAIRS, check_array, check_file, check_near, map_coords
from ._records import is_mapping, named_mappings
from ._strict import Strict, flag
from .array import Array
from .client import Client
from .errors import Conflict, Gone, Invalid, JobFailed, NotFound

if TYPE_CHECKING:
    import xarray as xr

    from .plan import Plan

#: The cluster's limits on the cells of a line, which here are a band's weights, and on its results.
LINE_CELLS, LINE_RESULTS = 1 << 24, 1 << 16
#: The most entries in a stored matrix, with its padding. Each takes 24 bytes while it is made.
ENTRIES = 1 << 25
#: The new grid is cut into bands along its first dimension. For each, a stored matrix has a row, a
#: column and a weight in each cell of some layers of the source's map.
PART, BAND, LAYER = "halocline:part", "halocline:band", "halocline:layer"
#: The attribute with the hash of a stored matrix, or of a stored grid.
HASH = "weights_hash"


class Regridder(Strict):
    """A sparse matrix from one grid to another, which is stored on the cluster.

    >>> regrid = halocline.Regridder(sst, one_degree, weights="conservative.nc")
    >>> regrid(sst).mean("time").compute()
    """

    def __init__(
        self,
        source: Plan,
        target: xr.Dataset | xr.DataArray | Plan | None = None,
        *,
        weights: str | os.PathLike[str] | xr.Dataset,
        dims: Sequence[str] | None = None,
        name: str | None = None,
    ) -> None:
        """
        Args:
            source: A stored array or a plan on the grid that the weights are from.
            target: Has the new grid's `lat` and `lon`, and any grid mapping. Else the file's `yc_b`
                and `xc_b` are used.
            weights: A NetCDF file on this machine, or a Dataset, with `row`, `col` and `S`.
            dims: The source's dimensions, with the one that varies fastest in `col` last. Else
                those of its `lat` and `lon`.
            name: Stores the matrix as this array, and the new grid as `NAME.grid`. Else the name is
                made from their hash, so the same weights are stored once.
        """
        import xarray as xr  # noqa: PLC0415 - xarray is slow to import.

        if not isinstance(source, Builder):
            raise Invalid("halocline.Regridder takes a plan or a stored array, and then a new grid")
        file = weights if isinstance(weights, xr.Dataset) else xr.load_dataset(weights)
        self._dims = _map_dims(source, "source") if dims is None else names(dims)
        grid = _grid(_own_target(file) if target is None else target)
        mappings = _mappings(target)
        self._attrs = {"grid_mapping": next(iter(mappings))} if len(mappings) == 1 else {}
        self._to = {str(dim): length for dim, length in grid.sizes.items()}
        labels = {dim: source[dim] for dim in self._dims}
        cells = _matrix(file, [it.size for it in labels.values()], grid.shape)
        self._coords = map_coords(source, self._dims)
        old = self._coords, {dim: it.size for dim, it in labels.items()}
        new = map_coords(grid, list(self._to)), self._to
        check_file(file, "source", *old)
        check_file(file, "target", *new)
        check_near(file, old, new)
        coords = {dim: it.variable for dim, it in labels.items() if dim in source.coords}
        matrix = xr.DataArray(cells, coords, [PART, BAND, LAYER, *self._dims])
        grid = grid.assign_coords(mappings)
        mark, client = _hash(matrix, grid), Client(source._session)
        name = f"weights-{mark}" if name is None else name
        self._matrix = _stored(
            client, name, matrix.assign_attrs({HASH: mark}), dict.fromkeys([PART, BAND, LAYER], 1)
        )
        self._grid = _stored(client, f"{name}.grid", grid.assign_attrs({HASH: mark}), {})

    def __call__(self, array: Plan, skipna: bool = False, na_thres: float = 1.0) -> Plan:
        """The array on the new grid, whose dimensions come last. A cell with no weights is missing.

        So is one that takes from a missing cell. With `skipna` those are left out, unless they have
        more than the share `na_thres` of its weight.
        """
        if not isinstance(array, Builder):
            raise Invalid("a Regridder takes a plan or a stored array; for a Dataset, use its map")
        if lacked := [dim for dim in self._dims if dim not in array.dims]:
            raise Invalid(f"the weights are for {', '.join(self._dims)}; there is no {lacked[0]!r}")
        check_array(array, self._coords)
        if not flag("skipna", skipna):
            return self._product(array)
        if not 0 <= na_thres <= 1:
            raise Invalid(f"na_thres is from 0 to 1, not {na_thres}")
        total = self._product(array.astype(float).fillna(0))
        share = self._product(array.notnull().drop_attrs())
        is_enough = share >= min(max(1 - na_thres, 1e-6), 1 - 1e-6)
        return narrowed((total / share).where(is_enough), array.dtype)

    def __repr__(self) -> str:
        sizes = ", ".join(f"{dim}: {length}" for dim, length in self._to.items())
        return f"<halocline.Regridder {self._matrix.name} to ({sizes})>"

    def _product(self, array: Plan) -> Plan:
        import xarray as xr  # noqa: PLC0415 - xarray is slow to import.

        others, sizes = [dim for dim in array.dims if dim not in self._dims], self._matrix.sizes
        layers = array.expand_dims({dim: sizes[dim] for dim in (BAND, LAYER)})
        layers = layers.transpose(*others, BAND, LAYER, *self._dims)
        parts = enumerate(("rows", "columns", "weights"))
        matrix = {part: array._operand(self._matrix.isel({PART: nth})) for nth, part in parts}
        # The new dimensions may have the names of those that go.
        (first, length), *rest = [(f"halocline:{dim}", it) for dim, it in self._to.items()]
        height = _band_height(list(self._to.values()))
        to = [list(it) for it in [(first, height), *rest]]
        result = layers._then("regrid", dims=[LAYER, *self._dims], **matrix, to=to)
        band, row = (xr.DataArray(it, dims=first) for it in np.divmod(np.arange(length), height))
        # An array that still has the place of a dropped dimension takes no appends, hence `chunk`.
        is_one = height == length
        result = result.isel({BAND: 0}).chunk() if is_one else result.isel({BAND: band, first: row})
        result = result.rename({f"halocline:{dim}": dim for dim in self._to})
        # A result has the coordinates of all its operands.
        result = result.where(self._grid.drop_attrs(), result)
        return result.assign_attrs(self._attrs) if self._attrs else result


def _places(grid: Any, side: str) -> list[str]:
    """The names of a grid's latitude and longitude."""
    known = getattr(grid, "variables", None) or getattr(grid, "coords", ())
    for pair in PAIRS:
        if all(name in known for name in pair):
            return pair
    remedy = "give dims" if side == "source" else "rename its coordinates"
    raise Invalid(f"the {side} has no lat and lon, or latitude and longitude; {remedy}")


def _map_dims(grid: Any, side: str) -> list[str]:
    """A grid's dimensions, in the order in which xESMF numbers its cells."""
    return list(dict.fromkeys(str(dim) for name in _places(grid, side) for dim in grid[name].dims))


def _own_target(file: xr.Dataset) -> xr.Dataset:
    """The new grid, as `ESMF_RegridWeightGen` describes it."""
    if not {"dst_grid_dims", "yc_b", "xc_b"} <= set(file.variables):
        raise Invalid("the weights do not describe their new grid; give it as target")
    shape = file["dst_grid_dims"].values[::-1]
    dims = ["y", "x"] if len(shape) == 2 else ["cell"]
    places = {"lat": file["yc_b"], "lon": file["xc_b"]}
    return type(file)({k: (dims, it.values.reshape(shape), it.attrs) for k, it in places.items()})


def _grid(target: Any) -> xr.DataArray:
    """True in each cell of the new grid, with its coordinates."""
    import xarray as xr  # noqa: PLC0415 - xarray is slow to import.

    dims = _map_dims(target, "target")
    along = [name for name in target.coords if set() < set(target[name].dims) <= set(dims)]
    coords = {name: target[name].variable for name in [*_places(target, "target"), *along]}
    return xr.DataArray(np.ones([target[dim].size for dim in dims], bool), coords, dims)


def _mappings(target: Any) -> dict[str, Any]:
    """The new grid's grid mappings: those that its variables name, or else all that it has."""
    variables = getattr(target, "variables", None) or getattr(target, "coords", {})
    found = {str(k): it for k, it in variables.items() if not it.ndim and is_mapping(it.attrs)}
    described = getattr(target, "data_vars", {"": target}).values() if found else ()
    named = found.keys() & {name for it in described for name in named_mappings(it.attrs)}
    return {name: ((), found[name].values, found[name].attrs) for name in sorted(named or found)}


def _band_height(shape: Sequence[int]) -> int:
    if (width := math.prod(shape[1:])) > LINE_RESULTS:
        raise Invalid(f"a row of the new grid has at most {LINE_RESULTS:,} cells, not {width:,}")
    return min(LINE_RESULTS // width, shape[0])


def _matrix(file: xr.Dataset, source: Sequence[int], target: Sequence[int]) -> NDArray[np.float64]:
    """The rows, columns and weights, counted from 0, by band, in as many layers as they fill."""
    if not all(name in file.variables and file[name].ndim == 1 for name in ("row", "col", "S")):
        raise Invalid("ESMF's weights are the lists row, col and S, and the file lacks some")
    sides = [("target", target, "row", "n_b", "dst"), ("source", source, "col", "n_a", "src")]
    for side, shape, index, dim, prefix in sides:
        cells, places = math.prod(shape), file[index].values
        own = file.get(f"{prefix}_grid_dims")
        if file.sizes.get(dim, cells) != cells or not np.all((places >= 1) & (places <= cells)):
            raise Invalid(f"the weights are not for a {side} of {cells:,} cells, counted from 1")
        if own is not None and own.size == len(shape) and list(own.values[::-1]) != list(shape):
            due = own.values[::-1].tolist()
            raise Invalid(f"the weights are for a {side} of shape {due}, not {list(shape)}")
    weights = file["S"].values
    if np.isinf(weights).any():
        raise Invalid("some of the weights are infinite")
    height, cells = _band_height(target), math.prod(source)
    band, row = np.divmod(file["row"].values.astype(int) - 1, height * math.prod(target[1:]))
    counts = np.bincount(band, minlength=-(-target[0] // height))
    line = max(-(-int(counts.max()) // cells), 1) * cells
    if line > LINE_CELLS or len(counts) * line > ENTRIES:
        raise Invalid(
            f"the weights would fill {len(counts):,} bands of {line:,} cells; the limits are "
            f"{LINE_CELLS:,} in each and {ENTRIES:,} in all"
        )
    matrix = np.zeros((3, len(counts), line))
    for nth, count in enumerate(counts):
        own = band == nth
        matrix[:, nth, :count] = row[own], file["col"].values[own] - 1, weights[own]
    return matrix.reshape(3, len(counts), -1, *source)


def _hash(*arrays: xr.DataArray) -> str:
    digest = hashlib.blake2b(digest_size=12)
    for part in (it for array in arrays for it in (array, *array.coords.values())):
        digest.update(repr((part.name, part.dims, part.shape, part.dtype, part.attrs)).encode())
        cells = part.values
        digest.update(cells.astype(str).tobytes() if cells.dtype == object else cells.tobytes())
    return digest.hexdigest()


def _stored(client: Client, name: str, array: xr.DataArray, chunks: dict[str, int]) -> Array:
    """The version with these cells, by its number, so that a plan that reads it can be saved."""

    def find() -> int | None:
        with suppress(NotFound, Gone):
            if (found := client.open(name)).attrs.get(HASH) == array.attrs[HASH]:
                return found.version
        return None

    try:
        version: int | None = find() or client.put(name, array, chunks=chunks).version
    except (Conflict, JobFailed):
        # Another thread or worker may have stored the same meanwhile.
        if (version := find()) is None:
            raise
    return client.open(name, version)
