"""A version as a DataArray that reads only the cells that are asked for, without Dask."""

import math
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from ._labels import decode_coord
from ._read import read
from ._select import Key
from ._session import Json, Session, route

#: Reading this much that is not wanted costs less than another request.
WASTE_BYTES = 1 << 20
#: Smaller chunks are joined up to this size for Dask.
TASK_BYTES = 32 << 20

Indices = range | NDArray[np.intp]


def data_array(session: Session, array: Json, key: Key, decode_times: bool = True) -> xr.DataArray:
    """A selection of a version, with the chunks that suit Dask in its encoding."""
    labels = session.call("GET", route("arrays", array["name"], "labels", version=array["version"]))
    sizes = dict(zip(array["dims"], array["shape"], strict=True))
    coords = {coord["name"]: decode_coord(coord, sizes, decode_times) for coord in labels["coords"]}
    cells: Any = indexing.LazilyIndexedArray(_Cells(session, array))
    variable = xr.Variable(array["dims"], indexing.CopyOnWriteArray(cells))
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
        support = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._outer)

    def _outer(self, key: tuple[int | slice | NDArray[np.intp], ...]) -> NDArray[Any]:
        wanted: list[Indices] = [
            range(length)[item] if isinstance(item, slice) else np.atleast_1d(item) % length
            for item, length in zip(key, self.shape, strict=True)
        ]
        shape = [len(indices) for indices in wanted]
        cells = self._gather(wanted) if all(shape) else np.empty(shape, self.dtype)
        return cells.squeeze(tuple(a for a, k in enumerate(key) if isinstance(k, int | np.integer)))

    def _gather(self, wanted: list[Indices]) -> NDArray[Any]:
        """Reads the box round these ascending indices, or halves it if most of it is unwanted."""
        box = tuple(range(indices[0], indices[-1] + 1) for indices in wanted)
        spread = [len(span) / len(indices) for span, indices in zip(box, wanted, strict=True)]
        if math.prod(spread) > 2 and math.prod(map(len, box)) * self.dtype.itemsize > WASTE_BYTES:
            axis = spread.index(max(spread))
            middle = len(wanted[axis]) // 2
            halves = (wanted[axis][:middle], wanted[axis][middle:])
            parts = [self._gather([*wanted[:axis], half, *wanted[axis + 1 :]]) for half in halves]
            return np.concatenate(parts, axis)
        cells = read(self._session, self._array, box)
        for axis, indices in enumerate(wanted):
            if not (isinstance(indices, range) and indices == box[axis]):
                cells = cells.take(np.asarray(indices) - box[axis].start, axis)
        return cells
