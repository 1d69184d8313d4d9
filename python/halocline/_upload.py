"""Sending an array part by part, so that only a few parts are in memory at once."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ._cells import Key, Slicer, stacked
from ._patience import briefly
from ._session import Json, Session, request_id, route
from ._spool import Box, Sweep, chunk_edges, each_part
from .errors import HaloclineError, Invalid

if TYPE_CHECKING:
    from ._marks import Marks

Chunks = Sequence[int] | Mapping[str, int] | None


@dataclass
class Source:
    """What to send. `cells` is anything with a shape and a dtype that can be sliced."""

    cells: Any
    dims: Sequence[str]
    chunks: Chunks = None
    labels: Json = field(default_factory=dict)
    placing: Json = field(default_factory=dict)
    packing: str | None = None
    ttl: str | None = None
    #: The name of the variable that the cells come from, to which later writes are held.
    variable: str | None = None
    #: What is still to be masked in a DataArray's cells.
    marks: "Marks | None" = None
    #: The type of the array that the cells are written to, if it exists.
    onto: np.dtype[Any] | None = None
    #: The latest record of the job that was last asked to commit the cells.
    finishing: Json | None = None

    @property
    def dtype(self) -> np.dtype[Any]:
        """The type in which the cells are sent."""
        dtype = _stored_type(self.cells)
        keeps_integers = self.onto is not None and self.onto.kind != "f"
        if self.marks and self.marks.has_range and not keeps_integers:
            return np.promote_types(dtype, np.float32)
        return dtype

    @cached_property
    def _slicer(self) -> Slicer:
        return Slicer(self.cells)

    @property
    def is_computed(self) -> bool:
        """Whether its chunks come from a Dask graph, which may do any amount of work."""
        return self._slicer.is_dask

    def read(self, box: Box) -> NDArray[Any]:
        """The cells of a box, as they are sent."""
        return self._decoded(self._slicer[_key(box)], box)

    def sweep(self) -> Sweep | None:
        """The way to compute many blocks together, if that spares Dask any work."""

        def each_block(band: Box, take: Callable[[Box, NDArray[Any]], None]) -> None:
            def place(key: Key, block: Any) -> None:
                box = tuple(span[part] for span, part in zip(band, key, strict=True))
                take(box, self._decoded(block, box))

            self._slicer.each_block(_key(band), place)

        return each_block if self._slicer.shares_work() else None

    def _decoded(self, given: Any, box: Box) -> NDArray[Any]:
        dtype = self.dtype
        cells = _plain_cells(given, dtype)
        if self.marks is None:
            return cells
        cells = self.marks.apply(cells, box)
        if cells.dtype != dtype:
            raise Invalid(
                f"some cells lie outside the valid range, and an array of {dtype} cannot mark them "
                "as missing; put the whole array again, or keep them with valid_range=False"
            )
        return cells

    @classmethod
    def of(cls, values: Any, dims: Sequence[str] | None) -> "Source":
        """Cells from NumPy, or from anything that looks like it or converts to it."""
        if not isinstance(getattr(values, "dtype", None), np.dtype):
            try:
                values = stacked(values)
            except Invalid:
                raise
            except ValueError as cause:
                raise Invalid(f"the values are not an array: {cause}") from None
        return cls(values, dims or [f"dim_{axis}" for axis in range(len(values.shape))])


def _key(box: Box) -> Key:
    return tuple(slice(span.start, span.stop) for span in box)


def chunk_lengths(chunks: Chunks, dims: Sequence[str], shape: Sequence[int]) -> list[int] | None:
    """One length a dimension. A dimension that a mapping leaves out is one chunk."""
    if not isinstance(chunks, Mapping):
        return None if chunks is None else list(chunks)
    if unknown := [dim for dim in chunks if dim not in dims]:
        raise Invalid(f"chunks names no dimension {unknown[0]!r}; the array has {', '.join(dims)}")
    return [chunks.get(dim, length) for dim, length in zip(dims, shape, strict=False)]


def upload(session: Session, name: str, source: Source) -> Json:
    """Sends every part and asks for the commit. Returns the job's record."""
    dtype = source.dtype
    request = {
        "request_id": request_id(),
        "output": name,
        "dims": list(source.dims),
        "shape": list(source.cells.shape),
        "dtype": dtype.name,
        "chunks": chunk_lengths(source.chunks, source.dims, source.cells.shape),
        "labels": source.labels,
        "ttl": source.ttl,
        "variable": source.variable,
    }
    started = session.call("POST", route("uploads"), request | source.placing)
    job = started["job"]["id"]

    parts = started["parts"]

    def send(number: int, cells: NDArray[Any]) -> str:
        return session.send_part(started, parts[number], source.packing, cells)

    try:
        boxes = [tuple(range(*axis) for axis in part["ranges"]) for part in parts]
        hashes = each_part(
            boxes,
            chunk_edges(source.cells),
            source.read,
            dtype,
            send,
            source.sweep(),
            source.is_computed,
        )
        if source.marks:
            source.marks.announce()
    except BaseException:
        # An upload that is never finished commits nothing. Cancelling only frees its space.
        _cancel(session, job)
        raise
    source.finishing = started["job"]
    source.finishing = ended = session.finish_upload(job, hashes)
    return ended


def note_outcome(session: Session, source: Source, interrupt: BaseException) -> None:
    """Stops an upload whose commit was asked for before an interrupt, or says it is too late."""
    if source.finishing is None:
        return
    job, state = source.finishing["id"], source.finishing["state"]
    try:
        if state == "running":
            state = None  # A second Ctrl-C leaves it unknown.
            state = _cancel(session, job)
    finally:
        if state in ("committed", None):
            outcome = "has committed" if state else "may have committed"
            interrupt.add_note(f"Job {job} {outcome}; see client.job({job}) before you repeat it.")


def _cancel(session: Session, job: int) -> str | None:
    """Stops an upload unless it has ended, and gives its state if a node answers soon."""
    try:
        with briefly():
            return str(session.call("POST", route("jobs", job, "cancel"))["state"])
    except HaloclineError:
        return None


def _stored_type(cells: Any) -> np.dtype[Any]:
    dtype: np.dtype[Any] = cells.dtype
    if dtype.name == "float16":
        dtype = np.dtype(np.float32)
    if dtype.kind not in "biu" and dtype.name not in ("float32", "float64"):
        raise Invalid(
            f"type {dtype} is not supported; "
            "use float32, float64, an integer of 8 to 64 bits, or bool"
        )
    if isinstance(cells, np.ma.MaskedArray) and np.ma.is_masked(cells):
        # Only floats can be missing.
        dtype = np.promote_types(dtype, np.float32)
    return np.dtype(dtype.name).newbyteorder("<")


def _plain_cells(cells: Any, dtype: np.dtype[Any]) -> NDArray[Any]:
    # A lazy source may decode as it is read, as netCDF4's variables do.
    if not np.can_cast(cells.dtype, dtype) or (np.ma.is_masked(cells) and dtype.kind != "f"):
        raise Invalid(f"the values say that they are {dtype}, but are not; put a DataArray")
    if np.ma.is_masked(cells):
        cells = cells.astype(dtype).filled(np.nan)
    return np.ascontiguousarray(cells, dtype)
