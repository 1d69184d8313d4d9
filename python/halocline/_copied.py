"""Finding the values in a plan that were taken from a stored array's times.

They are right only until the array grows, so a saved plan that has one must check that it has not.
NumPy and xarray keep no record of where a value came from. So the session remembers which times the
user has been given, and each later value is judged by its name, its labels and what it equals.
"""

from __future__ import annotations

import math
import re
from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from typing import TYPE_CHECKING, Any

import numpy as np

from ._graph import Step
from ._select import label
from ._typed import digits, is_typed, is_typed_date

if TYPE_CHECKING:
    import xarray as xr

#: What xarray names the parts of a date or a duration.
PARTS = frozenset(
    {"year", "month", "day", "hour", "minute", "second", "microsecond", "nanosecond", "season"}
    | {"dayofyear", "day_of_year", "dayofweek", "day_of_week", "weekday", "week", "weekofyear"}
    | {"quarter", "days_in_month", "daysinmonth", "days_in_year", "decimal_year", "is_leap_year"}
    | {f"is_{period}_{end}" for period in ("month", "quarter", "year") for end in ("start", "end")}
    | {"date", "strftime", "floor", "ceil", "round", "days", "seconds", "total_seconds"}
)
#: A session remembers this many readings.
REMEMBERED = 256
DAY = 86_400


@dataclass(frozen=True, eq=False)
class Reading:
    """A coordinate that the user was given, and that an append would change."""

    step: Step
    name: str
    dims: tuple[str, ...]
    shape: tuple[int, ...]
    #: Its last label, as `label` writes it, or None if the user was given only its length.
    last: object
    #: The plain values that are commonly taken from its end, such as the year and the length.
    figures: frozenset[object]

    def ends(self, value: Any) -> bool:
        """Whether a DataArray bears its last label as a scalar, as `time[-1].dt.year` does."""
        coord = getattr(value, "coords", {}).get(self.name)
        return coord is not None and not coord.ndim and label(coord) == self.last

    def labels(self, value: Any) -> bool:
        """Whether a DataArray lies along all of it, and no more."""
        coord = getattr(value, "coords", {}).get(self.name)
        is_as_long = coord is not None and coord.ndim > 0 and coord.shape == self.shape
        return is_as_long and label(value[self.name].values.flat[-1]) == self.last

    def names(self, value: Any) -> bool:
        """Whether a DataArray is named or labelled as those are that xarray computes from it."""
        if not hasattr(value, "coords"):
            return False
        if value.name is None:
            return self.name in value.coords and not value[self.name].ndim
        return value.name == self.name or (value.name in PARTS and value.name not in value.dims)

    def resembles(self, value: Any, dim: str | None) -> bool:
        """Whether a bare value may come from it. `dim` is what the value selects on, if it does."""
        if getattr(value, "dims", ()):
            # Labels along the dimension are compared at each run. Bare cells would fit other days.
            coords = getattr(value, "coords", {})
            return any(it in value.dims and it not in coords for it in self.dims)
        is_elsewhere = dim is not None and not (dim in self.dims or _is_time_name(dim))
        if is_elsewhere or getattr(value, "name", None) is not None:
            return False
        written = label(value)
        if isinstance(written, str) and (year := _year(written)) is not None:
            if dim is None:
                return digits(str(self.last)).startswith(digits(written))
            return abs(year - (_year(str(self.last)) or math.inf)) <= 1
        if dim is not None and isinstance(written, int | np.integer):
            # An index may count from the end, or be a month less one.
            return not self.figures.isdisjoint({written, -int(written), int(written) + 1})
        return isinstance(written, str | int | float | np.number) and written in self.figures


@dataclass(frozen=True)
class Copy:
    """A value in a plan that seems to come from a reading."""

    reading: Reading
    #: Whether it shows which array it is from.
    is_sure: bool
    #: The value, if it only resembles one of the reading's.
    guess: str | None


def readings(step: Step, outline: xr.DataArray, given: xr.DataArray) -> Iterator[Reading]:
    """The times in `given`, which is a step's output or one of the coordinates of its `outline`."""
    if not step.followed():
        return
    times = [name for name, coord in outline.coords.items() if _holds_times(coord)]
    dims = {dim for name in times for dim in outline[name].dims}
    for name, coord in given.coords.items():
        is_asked_for = name == given.name
        if coord.size and (name in times or (is_asked_for and not dims.isdisjoint(coord.dims))):
            first, last = coord.values.flat[0], coord.values.flat[-1]
            figures = frozenset({*coord.shape, label(last), *_figures(first, last)})
            along = tuple(map(str, coord.dims))
            yield Reading(step, str(name), along, coord.shape, label(last), figures)


def lengths(step: Step, sizes: Mapping[str, int]) -> Iterator[Reading]:
    """The lengths of a step's dimensions of time."""
    for dim, length in sizes.items():
        if "time" in dim.lower() and step.followed():
            yield Reading(step, dim, (dim,), (length,), None, frozenset({length}))


def remember(known: dict[object, Reading], reading: Reading) -> None:
    """Makes a reading the latest. Other threads may be doing the same."""
    known.pop(key := (reading.step.text, reading.name, reading.last is None), None)
    known[key] = reading
    for old in list(known)[:-REMEMBERED]:
        known.pop(old, None)


def copies(known: list[Reading], value: Any, dim: str | None) -> Iterator[Copy]:
    """Each way in which a value may have been copied."""
    # This reads the calling code, so it is asked only of a value that matches, and only once.
    typed = cache(lambda: _is_written_out(value))
    if getattr(value, "name", None) in PARTS:
        # The parts of just the dates that were read, as of a fixed period, need no others.
        known = [it for it in known if it.labels(value)] or known
    for reading in known:
        if reading.last is None and not isinstance(value, int | float | np.number):
            continue
        is_sure = reading.ends(value)
        if is_sure or reading.names(value):
            yield Copy(reading, is_sure, None)
        elif reading.resembles(value, dim) and not typed():
            shown = f"an array along {value.dims}" if np.ndim(value) else str(label(value))
            yield Copy(reading, False, shown)


def _is_written_out(value: Any) -> bool:
    if hasattr(value, "dims"):
        return all(map(is_typed, set(value.values.flat)))
    written = label(value)
    return is_typed(value) or (isinstance(written, str) and is_typed_date(value, written))


def _holds_times(coord: xr.DataArray) -> bool:
    is_date = coord.dtype == object and any(hasattr(it, "year") for it in coord.values.flat[-1:])
    is_counted = " since " in str(coord.attrs.get("units"))
    return coord.dtype.kind in "mM" or is_date or is_counted or _is_time_name(str(coord.name))


def _is_time_name(name: str) -> bool:
    return name in PARTS or "time" in name.lower()


def _year(text: str) -> int | None:
    found = re.fullmatch(r"(\d{4})(-\d.*|\d{4})?", text)
    return int(found[1]) if found else None


def _figures(first: Any, last: Any) -> Iterator[object]:
    import pandas as pd  # noqa: PLC0415 - it is slow to import.

    if isinstance(last, np.datetime64 | np.timedelta64):
        first, last = pd.Index([first, last])
    elif isinstance(last, np.number):
        yield from (last.item(), last.item() - first.item())
    with suppress(AttributeError, TypeError, ValueError, OverflowError):
        yield from (last.year - 1, last.year, last.year + 1, last.month, last.day)
        yield last.timetuple().tm_yday
        yield last.days_in_month if isinstance(last, pd.Timestamp) else last.daysinmonth
        yield ("DJF", "MAM", "JJA", "SON")[last.month % 12 // 3]
        yield last.hour or last.year
    with suppress(AttributeError, TypeError, ValueError, OverflowError):
        if seconds := (last - first).total_seconds():
            yield from (seconds / unit for unit in (1, 60, 3600, DAY, 365 * DAY, 365.25 * DAY))
            yield from (seconds // DAY, seconds // DAY + 1)
