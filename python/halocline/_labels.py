"""Coordinates and attributes, between xarray's form and the API's."""

import base64
import math
import re
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import numpy as np
import xarray as xr
from xarray.coders import CFTimedeltaCoder

from ._dates import as_numbers, dated
from ._marks import Marks, unpacked
from ._session import Json
from ._storage import PACKING
from ._strict import flag
from ._types import Variable
from ._upload import Source
from .errors import Invalid

#: The cluster's limit on the values in a plan. More are not worth computing to have them refused.
INLINE_BYTES = 64 << 20
#: What to do about a cell outside the valid range, in `put` and in a plan.
CHOOSE = "give valid_range=False to keep such cells, or valid_range=True to make them NaN"
STORE = (
    "to keep such cells, use drop_attrs().drop_encoding() on the decoded DataArray; to make them "
    "NaN, use the array that put stores with valid_range=True"
)


def labelled(given: Any) -> xr.DataArray:
    """A Variable or a scalar as a DataArray. Its encoding says how to read its attributes."""
    if isinstance(given, xr.DataArray):
        return given
    array = xr.DataArray(given)
    array.encoding = getattr(given, "encoding", {})
    return array


def source_of(array: xr.DataArray, valid_range: bool | None = None, remedy: str = CHOOSE) -> Source:
    """A DataArray's cells, still lazy, with its labels and its Dask chunks if it has any."""
    _check_types(array)
    valid_range = None if valid_range is None else flag("valid_range", valid_range)
    variable = unpacked(array.variable, valid_range)
    marks = Marks(array.variable, valid_range, remedy)
    coords = [
        encode_coord(str(name), marks.coordinate(str(name), coord.variable))
        for name, coord in array.coords.items()
    ]
    return Source(
        variable,
        [str(dim) for dim in array.dims],
        chunks=[max(lengths) for lengths in array.chunks] if array.chunks else None,
        labels=_without_packing({"attrs": plain(variable.attrs)})
        | {"coords": list(map(_without_packing, coords))},
        packing=_packing(variable),
        variable=None if array.name is None else str(array.name),
        marks=marks,
    )


def encode_scalar(name: str, variable: Variable, valid_range: bool) -> Json:
    """A dataset's scalar variable, decoded as a coordinate is."""
    marks = Marks(variable, valid_range, CHOOSE)
    scalar = encode_coord(name, marks.coordinate(name, variable))
    marks.announce()
    return _without_packing(scalar)


def _without_packing(labels: Json) -> Json:
    """Any fill or packing that is left describes a file, and not the decoded values."""
    return labels | {"attrs": {k: it for k, it in labels["attrs"].items() if k not in PACKING}}


def _check_types(array: xr.DataArray) -> None:
    """Refuses what pandas holds and NumPy does not."""
    if not isinstance(array.dtype, np.dtype):
        raise Invalid(f"type {array.dtype} is not supported; convert the cells to one of NumPy's")
    for name, coord in array.coords.items():
        if name in array.dims and name in array.xindexes and array.xindexes.is_multi(name):
            if coord.dtype == object:
                raise Invalid(f"{name!r} is a stacked index; use reset_index or unstack")
        elif not isinstance(coord.dtype, np.dtype) and str(coord.dtype) not in ("str", "string"):
            raise Invalid(
                f"coordinate {name!r} has type {coord.dtype}, which is not supported; "
                "use numbers, times without a zone or text, or drop it"
            )


def inline(array: xr.DataArray) -> Json:
    """The arguments of the `values` step that holds a small DataArray."""
    if array.nbytes > INLINE_BYTES:
        raise Invalid(
            f"a DataArray in a plan has at most {INLINE_BYTES:,} bytes, not {array.nbytes:,}; "
            "store it with put, and use the stored array"
        )
    source = source_of(array, remedy=STORE)
    dtype = source.dtype
    data = base64.b64encode(source.read(tuple(map(range, array.shape))).tobytes()).decode()
    cells = {"dims": source.dims, "shape": list(array.shape), "dtype": dtype.name, "data": data}
    return cells | source.labels


def outline(planned: Json) -> xr.DataArray:
    """The labels of a plan's output, around zeros that take no memory."""
    sizes, labels = dict(zip(planned["dims"], planned["shape"], strict=True)), planned["labels"]
    coords = {coord["name"]: decode_coord(coord, sizes) for coord in labels["coords"]}
    zeros = np.broadcast_to(np.zeros((), planned["dtype"]), planned["shape"])
    return xr.DataArray(zeros, coords, planned["dims"], attrs=labels["attrs"])


def _packing(variable: Variable) -> str | None:
    """The scale and offset that unpacked a variable, with which nodes can store it as integers."""
    encoding = variable.encoding
    with suppress(KeyError, TypeError, ValueError):
        if variable.dtype.kind == "f" and np.dtype(encoding["dtype"]).kind in "iu":
            pair = encoding.get("scale_factor", 1.0), encoding.get("add_offset", -0.0)
            return ",".join(repr(float(np.asarray(number).item())) for number in pair)
    return None


def encode_coord(name: str, variable: Variable) -> Json:
    variable = as_numbers(variable, name)
    coord = {"name": name, "dims": list(map(str, variable.dims)), "attrs": plain(variable.attrs)}
    values = variable.values
    if values.dtype.kind in "biuf":
        dtype = np.dtype(np.float32 if values.dtype == np.float16 else values.dtype.name)
        data = base64.b64encode(values.astype(dtype.newbyteorder("<")).tobytes())
        return coord | {"dtype": dtype.name, "data": data.decode()}
    names = values.ravel().tolist()
    if not all(isinstance(item, str | bytes) for item in names):
        raise Invalid(
            f"coordinate {name!r} has type {values.dtype}, which is not supported; "
            "use numbers, times or text, or drop it"
        )
    texts = plain(names)
    # A byte that cannot be read becomes a mark, which must not hide what tells labels apart.
    marked = {own: text for own, text in zip(names, texts, strict=True) if "\ufffd" in text}
    if len(set(marked.values())) < len(marked) or any(
        isinstance(it, bytes) and not re.search(rb"[A-Za-z0-9]", it) for it in marked
    ):
        raise Invalid(
            f"the labels of {name!r} are not UTF-8, and could not be told apart; decode them"
        )
    return coord | {"text": texts}


def plain(value: object) -> Any:
    """A value as JSON can hold it. What JSON has no form for becomes text."""
    match value:
        case Mapping():
            return {str(name): plain(item) for name, item in value.items()}
        case list() | tuple():
            return [plain(item) for item in value]
        case np.ndarray() | np.generic() if value.dtype.kind not in "mM":
            return plain(value.tolist())
        case float() if not math.isfinite(value):
            return "NaN" if math.isnan(value) else "Infinity" if value > 0 else "-Infinity"
        case bytes():
            return value.decode(errors="replace")
        case _:
            return value if isinstance(value, int | float | None) else str(value)


def decode_coord(coord: Json, sizes: Mapping[str, int], decode_times: bool = True) -> Variable:
    """A coordinate, with the dates that the cluster reads in it. Other times stay numbers."""
    shape = [sizes[dim] for dim in coord["dims"]]
    if decode_times and "dates" in coord:
        return dated(coord, shape)
    if "text" in coord:
        values = np.array(coord["text"])
    else:
        stored = np.dtype(coord["dtype"]).newbyteorder("<")
        values = np.frombuffer(base64.b64decode(coord["data"]), stored).astype(coord["dtype"])
    variable = xr.Variable(coord["dims"], values.reshape(shape), coord["attrs"])
    # A unit such as "hours" does not make a duration. This mark, which xarray writes, does.
    if decode_times and str(coord["attrs"].get("dtype")).startswith("timedelta64"):
        with suppress(ValueError, OverflowError):
            return CFTimedeltaCoder().decode(variable, coord["name"]).load()
    return variable
