"""A version as a DataArray that reads only the cells that are asked for, without Dask."""

import itertools
import math
from collections.abc import Iterator
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from ._labels import decode_coord
from ._read import read
from ._select import Key
from ._session import Json, Session, in_parallel, route

#: Reading this much that is not wanted costs less than another request.
WASTE_BYTES = 1 << 20
#: A narrower gap is read too, since a request for each side would decode the same tiles again.
LEAST_GAP = 8
#: Smaller chunks are joined up to this size for Dask.
TASK_BYTES = 32 << 20

Indices = range | NDArray[np.intp]
#: A box of a result.
Share = tuple[slice, ...]


def data_array(session: Session, array: Json, key: Key, decode_times: bool = True) -> xr.DataArray:
    """A selection of a version, with the chunks that suit Dask in its encoding."""
    path = route("arrays", array["name"], "labels", version=array["version"], dates="true")
    labels = session.call("GET", path)
    sizes = dict(zip(array["dims"], array["shape"], strict=True))
    coords = {coord["name"]: decode_coord(coord, sizes, decode_times) for coord in labels["coords"]}
    cells: Any = indexing.LazilyIndexedArray(_Cells(session, array))
    # As for a file, cells that have been read whole are kept, so that writing to them holds.
    cells = indexing.MemoryCachedArray(indexing.CopyOnWriteArray(cells))
    variable = xr.Variable(array["dims"], cells)
    whole = xr.DataArray(variable, coords, name=array["name"], attrs=labels["attrs"])
    part = whole.isel(
        {dim: slice(at.start, at.stop) if isinstance(at, range) else at for dim, at in key.items()}
    )
    part.encoding = {"source": _identity(array), "preferred_chunks": _preferred_chunks(array, key)}
    return part


def _identity(array: Json) -> str:
    """The time tells apart the like-named versions of two clusters."""
    return f"halocline:{array['name']}@{array['version']}:{array['created_ms']}"


def _preferred_chunks(array: Json, key: Key) -> dict[str, tuple[int, ...]]:
    """The array's own chunks, joined until they span its tiles and are worth a task."""
    axes = zip(key.items(), array["chunks"], array["tile_shape"], array["grid_origin"], strict=True)
    grid = {
        dim: (chunk * -(-tile // chunk), range(origin + at.start, origin + at.stop))
        for (dim, at), chunk, tile, origin in axes
        if isinstance(at, range)
    }
    chunks = {}
    for dim, (side, cells) in reversed(grid.items()):
        task = math.prod(min(side, len(cells)) for side, cells in grid.values())
        joined = side * max(TASK_BYTES // (task * np.dtype(array["dtype"]).itemsize), 1)
        grid[dim] = (joined, cells)
        edges = range(cells.start // side * side, cells.stop, joined)[1:]
        chunks[dim] = tuple(np.diff([cells.start, *edges, cells.stop]).tolist())
    return chunks


class _Cells(BackendArray):
    def __init__(self, session: Session, array: Json) -> None:
        self._session = session
        self._array = array
        self.shape = tuple(array["shape"])
        self.dtype = np.dtype(array["dtype"])

    def __dask_tokenize__(self) -> str:
        return _identity(self._array)

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        is_points = isinstance(key, indexing.VectorizedIndexer)
        if is_points and (cells := self._points(key.tuple)) is not None:
            return cells
        support = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._outer)

    def _points(self, key: tuple[Any, ...]) -> NDArray[Any] | None:
        """Reads stations one by one, if that is less than every crossing of their indices."""
        if not all(isinstance(item, np.ndarray) and item.size for item in key):
            return None
        key = tuple(item % length for item, length in zip(key, self.shape, strict=True))
        varies = np.array([item.shape for item in key]) > 1
        tied = np.flatnonzero((varies & (varies.sum(0) > 1)).any(1)).tolist()
        if not tied:
            return None
        all_points = np.stack(np.broadcast_arrays(*(key[axis] for axis in tied)), -1)
        points, which = np.unique(all_points.reshape(-1, len(tied)), axis=0, return_inverse=True)
        hull = math.prod(int(np.ptp(item)) + 1 for item in key) * self.dtype.itemsize
        if len(points) * WASTE_BYTES > hull:
            return None
        sets = [np.unique(item) for item in key]

        def station(point: list[int]) -> NDArray[Any]:
            own = {axis: range(at, at + 1) for axis, at in zip(tied, point, strict=True)}
            return self._gather([own.get(axis, indices) for axis, indices in enumerate(sets)])

        places = [0 if a in tied else sets[a].searchsorted(item) for a, item in enumerate(key)]
        stations = np.stack(in_parallel(station, points.tolist()))
        return np.asarray(stations[which.reshape(all_points.shape[:-1]), *places])

    def _outer(self, key: tuple[int | slice | NDArray[np.intp], ...]) -> NDArray[Any]:
        wanted: list[Indices] = [
            range(length)[item] if isinstance(item, slice) else np.atleast_1d(item) % length
            for item, length in zip(key, self.shape, strict=True)
        ]
        shape = [len(indices) for indices in wanted]
        cells = self._gather(wanted) if all(shape) else np.empty(shape, self.dtype)
        return cells.squeeze(tuple(a for a, k in enumerate(key) if isinstance(k, int | np.integer)))

    def _gather(self, wanted: list[Indices]) -> NDArray[Any]:
        """The cells at every crossing of these ascending indices."""
        whole = tuple(slice(0, len(indices)) for indices in wanted)
        shares = list(self._shares(wanted, whole))
        if len(shares) == 1:
            return self._pick(wanted)
        cells = np.empty([len(indices) for indices in wanted], self.dtype)

        def fill(share: Share) -> None:
            cells[share] = self._pick([it[at] for it, at in zip(wanted, share, strict=True)])

        in_parallel(fill, shares)
        return cells

    def _shares(self, wanted: list[Indices], share: Share) -> Iterator[Share]:
        """Cuts a share of the result at wide gaps, and then until the box round it is small."""
        own = [indices[at] for indices, at in zip(wanted, share, strict=True)]
        spans = [int(indices[-1] - indices[0]) + 1 for indices in own]
        size = math.prod(spans) * self.dtype.itemsize

        def gaps(axis: int) -> list[int]:
            if len(own[axis]) == spans[axis] and isinstance(own[axis], range):
                return []
            narrowest = min(LEAST_GAP, self._array["tile_shape"][axis])
            least = max(narrowest, WASTE_BYTES * spans[axis] / size)
            return list(np.flatnonzero(np.diff(own[axis]) > least) + 1)

        cuts = ((axis, edges) for axis in range(len(own)) if (edges := gaps(axis)))
        axis, edges = next(cuts, (0, []))
        if not edges and size > max(TASK_BYTES, 2 * math.prod(map(len, own)) * self.dtype.itemsize):
            tiles = np.divide(spans, self._array["tile_shape"]) * (np.array([*map(len, own)]) > 1)
            axis = int(tiles.argmax())
            edges = [len(own[axis]) // 2]
        if not edges:
            yield share
            return
        for start, stop in itertools.pairwise([0, *edges, len(own[axis])]):
            part = slice(share[axis].start + start, share[axis].start + stop)
            yield from self._shares(wanted, (*share[:axis], part, *share[axis + 1 :]))

    def _pick(self, wanted: list[Indices]) -> NDArray[Any]:
        """Reads the box round these ascending indices, and keeps only them."""
        box = tuple(range(indices[0], indices[-1] + 1) for indices in wanted)
        cells = read(self._session, self._array, box)
        for axis, indices in enumerate(wanted):
            if not (isinstance(indices, range) and indices == box[axis]):
                cells = cells.take(np.asarray(indices) - box[axis].start, axis)
        return cells
