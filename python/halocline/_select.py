"""Python's indices, labels and slices, in the API's form. The cluster decides what they select."""

import datetime
import operator
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

import numpy as np

from ._session import Json
from .errors import Invalid

#: JSON's numbers are exact up to here.
EXACT_INTEGERS = 1 << 53

#: A time that is missing. The cluster refuses it as a label.
MISSING = "NaT"

#: What a selection takes on each dimension of its source. One index drops the dimension.
Key = dict[str, range | int]


def by_index(source: Json, steps: Sequence[Json]) -> Key | None:
    """What `isel` steps take, which saves a small read a round trip.

    None if the cluster must be asked, to find labels or to say what is wrong.
    """
    key: Key = dict(zip(source["dims"], map(range, source["shape"]), strict=True))
    for step in steps:
        if step["op"] != "isel":
            return None
        for dim, at in step["ranges"].items():
            axis = key.get(dim)
            if not isinstance(axis, range):
                return None
            if isinstance(at, dict) and (kept := axis[at.get("start") : at.get("stop")]):
                key[dim] = kept
            elif isinstance(at, int) and -len(axis) <= at < len(axis):
                key[dim] = axis[at]
            else:
                return None
    return key


def stride(selection: object) -> int:
    """A slice's step. It is 1 for anything else."""
    step = selection.step if isinstance(selection, slice) else None
    return 1 if step is None else index(step)


def forwards(selection: slice, has_labels: bool) -> slice:
    """The range that a slice with a negative step runs back through."""
    if has_labels:
        return slice(selection.stop, selection.start)
    ends = (selection.stop, selection.start)
    return slice(*(None if it is None else index(it) + 1 or EXACT_INTEGERS for it in ends))


def pick(dim: str, selection: Any, end: Callable[[Any], object]) -> object:
    """One place, or a slice's ends, with each passed through `end`."""
    if selection is None:
        raise Invalid(f"select {dim!r} with a slice, a list or one value, not None")
    if not isinstance(selection, slice):
        return end(selection)
    if stride(selection) < 0:
        selection = forwards(selection, end is label)
    ends = {"start": selection.start, "stop": selection.stop}
    return {name: end(value) for name, value in ends.items() if value is not None}


def index(value: Any) -> int:
    with suppress(TypeError):
        if not isinstance(value, bool):
            return operator.index(_scalar(value))
    raise Invalid(f"isel takes whole numbers, not {value!r}; use sel for labels")


def label(value: Any) -> object:
    """A number, or text. A time becomes an exact instant, and not the period that it starts."""
    return None if value is None else _written(_scalar(value))


def _written(value: Any) -> object:
    if hasattr(value, "asm8"):
        value = value.asm8  # pandas' times have nanoseconds.
    if isinstance(value, datetime.datetime) and value.tzinfo is not None:
        value = value.astimezone(datetime.UTC).replace(tzinfo=None)
    match value:
        case None:
            return MISSING  # This is how a coordinate of cftime's dates holds one.
        case np.datetime64() | np.timedelta64() if np.isnat(value):
            return MISSING
        case datetime.timedelta() | np.timedelta64():
            return f"{_nanoseconds(np.timedelta64(value))}ns"
        case np.datetime64():
            whole, fraction = str(value + np.timedelta64(0, "us")).partition(".")[::2]
            return f"{whole}.{fraction:0<9}"
        case _ if hasattr(value, "microsecond"):
            return value.isoformat(timespec="microseconds") + "000"
        case datetime.date():
            return f"{value.isoformat()}T00:00:00.000000000"
        case bool() | np.bool_():
            return int(value)
        case int() | np.integer() if abs(int(value)) > EXACT_INTEGERS:
            return str(value)
        case float() | np.floating() if not np.isfinite(value):
            return str(value)
        case _:
            return value


def _nanoseconds(period: np.timedelta64) -> int:
    """NumPy's own conversion overflows at 292 years."""
    unit, count = np.datetime_data(period.dtype)
    one = np.array(count, f"m8[{unit}]" if unit != "generic" else "m8").astype("m8[ns]")
    return int(period.astype("int64")) * int(one.astype("int64"))


def _scalar(value: Any) -> Any:
    """What an array with no dimensions holds, such as `sst.time[0]`."""
    return np.asarray(value)[()] if hasattr(value, "__array__") else value
