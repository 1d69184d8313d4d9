"""The group of each date. Dates are days since `EPOCH`, or `datetime64`."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from history.log import EPOCH

PARTS = ("year", "quarter", "season", "month", "dayofyear", "day", "hour")
_HOURS = {"6h": 6, "D": 24, "7D": 168}
_MONTHS = {"MS": 1, "ME": 1, "3MS": 3, "QS-DEC": 3, "QE": 3, "YS": 12, "YS-JUL": 12, "YE": 12}
PERIODS = (*_HOURS, *_MONTHS)
_NO_FRACTION = ".000000000"


def _dates(times: NDArray[Any]) -> NDArray[Any]:
    return times if times.dtype.kind == "M" else np.datetime64(EPOCH) + (times * 24).astype("m8[h]")


def written(day: float) -> str:
    """A date as `sel` takes it. The digits to the nanosecond make it an instant."""
    # NumPy's nanoseconds end in 2262, and a sweep's dates do not, so this counts in seconds.
    return f"{np.datetime64(EPOCH) + np.timedelta64(round(day * 86_400), 's')}{_NO_FRACTION}"


def days(date: str) -> float:
    instant = np.datetime64(date.removesuffix(_NO_FRACTION))
    return float((instant - np.datetime64(EPOCH)) / np.timedelta64(1, "D"))


def same(a: NDArray[Any], b: NDArray[Any]) -> bool:
    is_mixed = "M" in (a.dtype.kind, b.dtype.kind)
    return np.array_equal(_dates(a), _dates(b)) if is_mixed else np.array_equal(a, b)


def part(times: NDArray[Any], name: str) -> NDArray[Any]:
    days = _dates(times).astype("M8[D]")
    years, months = days.astype("M8[Y]"), days.astype("M8[M]")
    month = (months - years).astype(int)
    parts: dict[str, NDArray[Any]] = {
        "year": years.astype(int) + 1970,
        "quarter": month // 3 + 1,
        "season": np.array([0, 2, 1, 3])[(month + 1) % 12 // 3],
        "month": month + 1,
        "dayofyear": (days - years).astype(int) + 1,
        "day": (days - months).astype(int) + 1,
        "hour": (_dates(times) - days).astype(int),
    }
    return parts[name]


def period(times: NDArray[Any], name: str) -> NDArray[Any]:
    if name in _HOURS:
        hours = _dates(times)
        since = hours - hours.min().astype("M8[D]")
        return np.asarray(hours - since % np.timedelta64(_HOURS[name], "h"))
    months = (part(times, "year") - 1970) * 12 + part(times, "month") - 1
    first = (
        months
        - (months - {"3MS": months.min(), "QS-DEC": 11, "YS-JUL": 6}.get(name, 0)) % _MONTHS[name]
    )
    is_end = name.endswith("E")
    edge = (first + is_end * _MONTHS[name]).astype("M8[M]").astype("M8[D]")
    return np.asarray(edge - np.timedelta64(int(is_end), "D"), "M8[h]")


def every_period(times: NDArray[Any], name: str) -> NDArray[Any]:
    """The labels from the earliest date's period to the latest's, with the empty ones."""
    hours = _dates(times).astype("M8[h]")
    return np.unique(period(np.arange(hours.min(), hours.max() + np.timedelta64(1, "h")), name))
