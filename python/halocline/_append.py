"""Appends and region writes, which start again when another writer gets in first."""

import json
import operator
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Literal

from ._native import library
from ._session import Json, Session
from ._upload import Source, upload
from .errors import Invalid

Region = Literal["auto"] | Mapping[str, slice | Literal["auto"]] | None
Key = str | Sequence[str] | None


def aligned(array: Any, dims: Sequence[str]) -> Any:
    """A DataArray with these dimensions, if its own and its scalar coordinates are they."""
    scalars = [dim for dim in dims if dim in array.coords and array[dim].ndim == 0]
    array = array.expand_dims(scalars)
    return array.transpose(*dims) if set(array.dims) == set(dims) else array


def placing(append_dim: str | None, region: Region, sizes: Mapping[str, int]) -> Json:
    """The fields of an upload that say where its cells go, in an array of these sizes."""
    if region is None or region == "auto":
        return {"append_dim": append_dim, "region": region}
    if not isinstance(region, Mapping):
        raise Invalid(f'region is "auto", or like {{"time": slice(10, 11)}}, not {region!r}')
    if unknown := [dim for dim in region if dim not in sizes]:
        raise Invalid(f"region names no dimension {unknown[0]!r}; the array has {', '.join(sizes)}")
    ranges = {dim: _range(dim, part, sizes[dim]) for dim, part in region.items() if part != "auto"}
    return {"append_dim": append_dim, "region": ranges}


def key_labels(key: Key) -> list[str] | None:
    """The names in a key, which may be written as on the command line."""
    if key is None:
        return None
    labels = [name.strip() for name in key.split(",")] if isinstance(key, str) else key
    if not isinstance(labels, Sequence) or not all(isinstance(name, str) for name in labels):
        raise Invalid(f'key is like "time", ["time", "station"] or "none", not {key!r:.60}')
    return list(labels)


def _range(dim: str, part: object, size: int) -> list[int]:
    mistake = Invalid(f'the region on {dim!r} is a slice of indices or "auto", not {part!r}')
    if not isinstance(part, slice) or part.step not in (None, 1):
        raise mistake
    try:
        start, stop, _ = part.indices(size)
    except TypeError:
        raise mistake from None
    # A slice that runs past the end is refused, and not cut short.
    return [start, stop if part.stop is None else max(stop, operator.index(part.stop))]


def edit(session: Session, name: str, source: Source) -> Json:
    """Uploads until no other writer has moved the array meanwhile. Returns the job's record."""
    return until_unmoved(lambda: upload(session, name, source))


def until_unmoved(write: Callable[[], Json]) -> Json:
    """Calls `write`, which gives an ended job's record, until that did not end in a conflict."""
    return dict(json.loads(library().until_unmoved(lambda: json.dumps(write()))))
