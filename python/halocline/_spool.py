"""Cutting a lazy source into an upload's parts, without computing its chunks again and again.

A source often has one map to a chunk, and parts are long in time, so each part needs a little of
many chunks. Such a source is computed a band at a time into a temporary file, and cut up there.
If its chunks rest on the same work, as after a rechunk, a band is one computation.
"""

import bisect
import itertools
import math
import shutil
import tempfile
import threading
from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from ._session import PARALLEL_CALLS, in_parallel
from .errors import Full

T = TypeVar("T")
Box = tuple[range, ...]
#: Where chunks or parts start on each axis, and where the last ends.
Edges = Sequence[Sequence[int]]
#: Computes all of a box at once, and hands over its blocks from any thread.
Sweep = Callable[[Box, Callable[[Box, NDArray[Any]], None]], None]

#: A band is cut down to this where that costs little, and to the most whatever it costs.
USUAL_BAND_BYTES = 1 << 30
MOST_BAND_BYTES = 8 << 30
#: Chunks are computed this much at a time.
BATCH_BYTES = 16 << 20
#: The most that is held for sending. A larger array has larger parts, and sends fewer at once.
FLIGHT_BYTES = 256 << 20


def chunk_edges(cells: Any) -> Edges | None:
    """The chunks in which lazy cells are computed, or are read from their file."""
    chunks = getattr(cells, "chunks", None)
    if chunks is None and not getattr(cells, "_in_memory", True):
        stored = cells.encoding.get("preferred_chunks", {})
        chunks = stored and [stored.get(dim, 1) for dim in cells.dims]
    if not chunks:
        return None
    return [
        [*range(0, length, sizes), length]
        if isinstance(sizes, int | np.integer)
        else sorted({min(edge, length) for edge in (0, *itertools.accumulate(sizes), length)})
        for sizes, length in zip(chunks, cells.shape, strict=True)
    ]


def each_part(
    parts: Sequence[Box],
    chunks: Edges | None,
    compute: Callable[[Box], NDArray[Any]],
    dtype: np.dtype[Any],
    send: Callable[[int, NDArray[Any]], T],
    sweep: Sweep | None = None,
    is_costly: bool = False,
) -> list[T]:
    """Hands each part's number and cells to `send`, on a few threads. The parts form a grid.

    Chunks that are only read may be read twice, which is cheaper than the temporary file. Those
    that are costly may not.
    """
    axes = zip(*parts, strict=True)
    grid = [sorted({end for span in axis for end in (span.start, span.stop)}) for axis in axes]
    largest = max((math.prod(map(len, part)) for part in parts), default=1) * dtype.itemsize
    width = min(FLIGHT_BYTES // largest, PARALLEL_CALLS)
    sweep = sweep if len(parts) > 1 else None
    most = 1 if is_costly else 2
    if (
        not parts
        or chunks is None
        or (not sweep and math.prod(map(_repeats, grid, chunks)) <= most)
    ):
        return in_parallel(lambda n: send(n, compute(parts[n])), range(len(parts)), width)
    numbers = {part: number for number, part in enumerate(parts)}

    def spooled(band: Edges) -> list[tuple[int, T]]:
        with tempfile.TemporaryFile() as file:
            spool = _Spool(file, band, dtype)
            if sweep:
                sweep(tuple(range(edges[0], edges[-1]) for edges in band), spool.add)
            else:
                batches = _batches(band, chunks, dtype.itemsize)
                in_parallel(lambda box: spool.add(box, compute(box)), batches)
            return spool.drain(lambda box, cells: (numbers[box], send(numbers[box], cells)), width)

    room = min(MOST_BAND_BYTES, shutil.disk_usage(tempfile.gettempdir()).free // 2)
    bands = _bands(
        grid, chunks, dtype.itemsize, room if sweep else min(room, USUAL_BAND_BYTES), room
    )
    results = dict(pair for band in bands for pair in spooled(band))
    return [results[number] for number in range(len(parts))]


def _repeats(parts: Sequence[int], chunks: Sequence[int]) -> float:
    """How often a chunk is computed on one axis, on average, if each part is computed alone."""
    work = sum(
        chunks[bisect.bisect_left(chunks, stop)] - chunks[bisect.bisect(chunks, start) - 1]
        for start, stop in itertools.pairwise(parts)
    )
    return work / (parts[-1] - parts[0])


def _bands(grid: Edges, chunks: Edges, size: int, usual: int, most: int) -> Iterator[Edges]:
    """Halves the grid of parts wherever that cuts through the fewest chunks."""

    def waste(axis: int) -> float:
        edges = grid[axis]
        first, middle, last = edges[0], edges[len(edges) // 2], edges[-1]
        return _repeats([first, middle, last], chunks[axis]) / _repeats([first, last], chunks[axis])

    total = size * math.prod(edges[-1] - edges[0] for edges in grid)
    axis = min((a for a, edges in enumerate(grid) if len(edges) > 2), key=waste, default=None)
    if axis is None or total <= (usual if waste(axis) < 1.1 else most):
        yield grid
        return
    middle = len(grid[axis]) // 2
    for half in (grid[axis][: middle + 1], grid[axis][middle:]):
        yield from _bands([*grid[:axis], half, *grid[axis + 1 :]], chunks, size, usual, most)


def _batches(band: Edges, chunks: Edges, size: int) -> list[Box]:
    """The band, in boxes of whole chunks."""
    grid = [
        [ends[0], *(edge for edge in edges if ends[0] < edge < ends[-1]), ends[-1]]
        for ends, edges in zip(band, chunks, strict=True)
    ]
    sides = [max(b - a for a, b in itertools.pairwise(edges)) for edges in grid]
    for axis, edges in reversed(list(enumerate(grid))):
        joined = min(max(BATCH_BYTES // (size * math.prod(sides)), 1), len(edges) - 1)
        grid[axis], sides[axis] = [*edges[:-1:joined], edges[-1]], sides[axis] * joined
    return _boxes(grid)


def _boxes(grid: Edges) -> list[Box]:
    spans = (itertools.starmap(range, itertools.pairwise(edges)) for edges in grid)
    return list(itertools.product(*spans))


def _within(box: Box, outer: Box) -> tuple[slice, ...]:
    return tuple(
        slice(a.start - b.start, a.stop - b.start) for a, b in zip(box, outer, strict=True)
    )


class _Spool:
    """A file of scraps, each the share of one batch in one part."""

    def __init__(self, file: Any, band: Edges, dtype: np.dtype[Any]) -> None:
        self._file, self._dtype, self._lock = file, dtype, threading.Lock()
        self._scraps: dict[Box, list[tuple[Box, int]]] = {part: [] for part in _boxes(band)}

    def add(self, box: Box, cells: NDArray[Any]) -> None:
        for part, scraps in self._scraps.items():
            pairs = zip(part, box, strict=True)
            common = tuple(range(max(a.start, b.start), min(a.stop, b.stop)) for a, b in pairs)
            if all(common):
                scrap = np.ascontiguousarray(cells[_within(common, box)])
                with self._lock:
                    scraps.append((common, self._file.tell()))
                    try:
                        self._file.write(scrap.data)
                    except OSError as cause:
                        advice = f"set TMPDIR to a disk with {MOST_BAND_BYTES >> 30} GiB free"
                        raise Full(f"cannot use a temporary file ({cause}); {advice}") from None

    def drain(self, take: Callable[[Box, NDArray[Any]], T], width: int) -> list[T]:
        def assemble(part: Box) -> T:
            cells = np.empty([len(span) for span in part], self._dtype)
            for box, offset in self._scraps[part]:
                view = cells[_within(box, part)]
                with self._lock:
                    self._file.seek(offset)
                    scrap = self._file.read(view.nbytes)
                view[...] = np.frombuffer(scrap, self._dtype).reshape(view.shape)
            return take(part, cells)

        return in_parallel(assemble, list(self._scraps), width)
