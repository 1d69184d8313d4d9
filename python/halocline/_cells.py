"""Taking cells from whatever a user gives: with every mask, and on threads only if safe."""

import io
import os
import threading
from collections.abc import Sequence
from contextlib import AbstractContextManager
from typing import Any

import numpy as np

from ._imported import imported
from .errors import Invalid

#: One lock for each process, since a library such as NetCDF's is unsafe even on different files.
#: A forked process must not use its parent's, which may have been held.
_READERS: dict[int, AbstractContextManager[bool]] = {}
#: The libraries whose arrays may be sliced by several threads at once.
_THREAD_SAFE = ("numpy", "xarray", "zarr", "h5py", "pandas")


def stacked(values: Any) -> Any:
    """Lists, nested to any depth, as one array that has the masks of all their items."""
    if isinstance(values, str | bytes | memoryview) or not isinstance(values, Sequence):
        if getattr(values, "dims", None):
            raise Invalid(
                "a list would lose its arrays' dimensions and labels; join them with xarray.concat"
            )
        is_lazy = getattr(values, "shape", None) and not isinstance(values, np.ndarray)
        if is_lazy and isinstance(getattr(values, "dtype", None), np.dtype):
            values = Slicer(values)[(slice(None),) * np.ndim(values)]
        return np.ma.asarray(values)
    if all(isinstance(item, int | float | np.number) for item in values):
        return np.asarray(values)
    return np.ma.stack([stacked(item) for item in values])


class Slicer:
    """Reads boxes of a source's cells, for any number of threads."""

    def __init__(self, cells: Any) -> None:
        self._cells = cells
        dask = imported("dask")
        self._is_dask = bool(dask and dask.is_dask_collection(cells))
        self._is_safe = _has_safe_graph(cells) if self._is_dask else _is_thread_safe(cells)
        scheduler = dask.config.get("scheduler", None) if dask and self._is_dask else None
        if dask and self._is_dask:
            is_serial = scheduler in ("sync", "synchronous", "single-threaded", dask.get)
            self._is_safe &= not is_serial and dask.config.get("num_workers", None) != 1
        self._has_scheduler = bool(scheduler) and self._is_safe

    def __getitem__(self, key: tuple[slice, ...]) -> Any:
        if self._is_safe:
            return self._read(key)
        with _READERS.setdefault(os.getpid(), threading.RLock()):
            return self._read(key)

    def _read(self, key: tuple[slice, ...]) -> Any:
        cells = self._cells[key]
        if self._is_dask:
            # Dask would start a pool for each of our threads, and each of those hoards memory.
            cells = cells.compute(**{} if self._has_scheduler else {"scheduler": "synchronous"})
        return np.asanyarray(cells)


def _has_safe_graph(cells: Any) -> bool:
    """Whether every array in a Dask graph is safe, wherever in its tasks it lies."""
    import cloudpickle  # noqa: PLC0415 - it comes with Dask.

    class Search(cloudpickle.Pickler):  # type: ignore[misc]
        def persistent_id(self, item: Any) -> int | None:
            """Passes over safe arrays, so that only the graph's frame is walked."""
            kind = type(item)
            if not (hasattr(kind, "__getitem__") and hasattr(item, "shape")):
                return None
            if _is_thread_safe(item):
                return 0
            if kind.__module__.startswith("dask."):
                return None
            raise TypeError(kind)

    try:
        Search(io.BytesIO()).dump(cells.__dask_graph__())
    except Exception:  # What cannot be walked is not known to be safe either.
        return False
    return True


def _is_thread_safe(cells: Any) -> bool:
    return isinstance(cells, np.ndarray) or type(cells).__module__.split(".")[0] in _THREAD_SAFE
