"""Python's slices, as the API's ranges."""

import datetime
import operator
from collections.abc import Callable
from typing import Any

import numpy as np

from ._session import Json
from .errors import Invalid


def as_range(dim: str, selection: object, end: Callable[[Any], object]) -> Json:
    """A slice with no stride, with each end passed through `end`."""
    if not isinstance(selection, slice):
        raise Invalid(
            f"select {dim!r} with a slice, not {selection!r}; a selection keeps every dimension"
        )
    if selection.step not in (None, 1):
        raise Invalid(f"the selection on {dim!r} has a stride, {selection.step}; use a plain range")
    ends = {"start": selection.start, "stop": selection.stop}
    return {name: end(value) for name, value in ends.items() if value is not None}


def index(value: Any) -> int:
    try:
        return operator.index(value)
    except TypeError:
        raise Invalid(f"isel takes whole numbers, not {value!r}; use sel for labels") from None


def label(value: Any) -> object:
    """A number, or text. A time becomes an exact instant, and not the period that it starts."""
    if isinstance(value, np.datetime64):
        return str(value + np.timedelta64(0, "us"))
    if isinstance(value, datetime.datetime) and value.tzinfo is not None:
        value = value.astimezone(datetime.UTC).replace(tzinfo=None)
    if hasattr(value, "microsecond"):
        return value.isoformat(timespec="microseconds")
    return value.isoformat() if isinstance(value, datetime.date) else value
