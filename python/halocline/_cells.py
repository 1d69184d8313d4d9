"""Taking cells from whatever a user gives: with every mask, and on threads only if safe."""

import io
import itertools
import os
import threading
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from typing import Any

import numpy as np

from ._imported import imported
from ._session import in_parallel
from .errors import Invalid

#: One lock for each process, since a library such as NetCDF's is unsafe even on different files.
#: A forked process must not use its parent's, which may have been held.
_READERS: dict[int, AbstractContextManager[bool]] = {}
#: The libraries whose arrays may be sliced by several threads at once.
_THREAD_SAFE = ("numpy", "xarray", "zarr", "h5py", "pandas")
#: Dask's schedulers that run tasks in this process.
_HERE = (None, "threads", "threading", "sync", "synchronous", "single-threaded")

Key = tuple[slice, ...]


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
        self.is_dask = bool(dask and dask.is_dask_collection(cells))
        self._is_safe = _has_safe_graph(cells) if self.is_dask else _is_thread_safe(cells)
        scheduler = dask.config.get("scheduler", None) if dask and self.is_dask else None
        if dask and self.is_dask:
            is_serial = scheduler in ("sync", "synchronous", "single-threaded", dask.get)
            self._is_safe &= not is_serial and dask.config.get("num_workers", None) != 1
        self._has_scheduler = bool(scheduler) and self._is_safe
        self._runs_here = scheduler in _HERE or not self._has_scheduler
        distributed = imported("distributed")
        self._is_distributed = scheduler in ("dask.distributed", "distributed") or bool(
            distributed and isinstance(scheduler, distributed.Client)
        )

    def __getitem__(self, key: Key) -> Any:
        with self._turn():
            return self._read(key)

    def shares_work(self) -> bool:
        """Whether Dask would repeat work if each block were computed by itself."""
        can_share = self.is_dask and (self._runs_here or self._is_distributed)
        return can_share and _has_shared_tasks(_dask_array(self._cells))

    def each_block(self, key: Key, take: Callable[[Key, Any], None]) -> None:
        """Computes a box as one Dask graph, and hands over each block with its place in the box."""
        array = _dask_array(self._cells)[key]
        if self._runs_here:
            scheduler = "threads" if self._is_safe else "synchronous"
            with self._turn():
                array.store(_Taker(take), lock=False, scheduler=scheduler)
        else:
            # The workers keep the blocks until they have been fetched.
            held = array.persist()
            futures = dict(held.__dask_graph__())
            edges = [[0, *itertools.accumulate(lengths)] for lengths in held.chunks]

            def fetch(block: tuple[int, ...]) -> None:
                place = tuple(slice(*it[at : at + 2]) for it, at in zip(edges, block, strict=True))
                take(place, np.asanyarray(futures[held.name, *block].result()))

            in_parallel(fetch, list(np.ndindex(held.numblocks)))

    def _turn(self) -> AbstractContextManager[object]:
        return (
            nullcontext() if self._is_safe else _READERS.setdefault(os.getpid(), threading.RLock())
        )

    def _read(self, key: Key) -> Any:
        cells = self._cells[key]
        if self.is_dask:
            # Dask would start a pool for each of our threads, and each of those hoards memory.
            cells = cells.compute(**{} if self._has_scheduler else {"scheduler": "synchronous"})
        return np.asanyarray(cells)


@dataclass(eq=False)
class _Taker:
    """What Dask stores blocks in."""

    take: Callable[[Key, Any], None]

    def __setitem__(self, key: Key, block: Any) -> None:
        self.take(key, np.asanyarray(block))

    def __dask_tokenize__(self) -> int:
        return id(self)


def _dask_array(cells: Any) -> Any:
    return getattr(cells, "data", cells)


def _has_shared_tasks(array: Any) -> bool:
    """Whether some blocks near the start or the middle share a task, as after a rechunk."""
    graph = array.__dask_graph__()
    if not hasattr(graph, "cull"):
        return False

    def tasks(block: tuple[int, ...]) -> set[object]:
        # Other keys than tuples stand for whole files or arrays, which cost nothing to repeat.
        return {key for key in graph.cull({(array.name, *block)}) if isinstance(key, tuple)}

    def shares(block: tuple[int, ...]) -> bool:
        own, axes = tasks(block), [axis for axis, at in enumerate(block) if at < last[axis]]
        neighbours = ((*block[:axis], block[axis] + 1, *block[axis + 1 :]) for axis in axes)
        return any(own & tasks(neighbour) for neighbour in neighbours)

    last = [count - 1 for count in array.numblocks]
    return any(map(shares, {(0,) * array.ndim, tuple(at // 2 for at in last)}))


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
