"""Dates and durations, as counts of a unit. The cluster cannot store them."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from ..primitives.python import refuse

#: The length of each unit. Months and years have none.
NANOSECONDS = {"ns": 1, "us": 10**3, "ms": 10**6, "s": 10**9, "m": 60 * 10**9}
NANOSECONDS |= {"h": 3600 * 10**9, "D": 86_400 * 10**9, "W": 7 * 86_400 * 10**9}


@dataclass(eq=False)
class Times:
    """None of them is NaT. A method with the name of one of NumPy's functions stands in for it."""

    counts: Any
    dtype: Any

    @property
    def shape(self) -> Any:
        return np.shape(self.counts)

    @property
    def size(self) -> Any:
        return np.size(self.counts)

    def __getitem__(self, key: Any) -> Any:
        return Times(self.counts[key], self.dtype)

    def astype(self, dtype: Any) -> Any:
        wanted = np.dtype(dtype)
        if wanted.kind not in "mM":
            return self.counts.astype(dtype)
        old, new = np.datetime_data(self.dtype)[0], np.datetime_data(wanted)[0]
        if wanted.kind != self.dtype.kind or np.datetime_data(wanted)[1] != 1:
            refuse("this change of type")
        if old in NANOSECONDS and new in NANOSECONDS:
            have, want = NANOSECONDS[old], NANOSECONDS[new]
            counts = self.counts * (have // want) if have > want else self.counts // (want // have)
        elif old in NANOSECONDS and new in ("M", "Y") and wanted.kind == "M":
            counts = _months(self.astype("datetime64[D]").counts) // (12 if new == "Y" else 1)
        else:
            counts = self.counts if old == new else refuse("this change of unit")
        return Times(counts, wanted)

    def _aligned(self, other: Any) -> Any:
        """Both as counts of the finer unit, and that unit."""
        if not isinstance(other, Times):
            refuse("a time together with a plain number")
        units = [np.datetime_data(it.dtype)[0] for it in (self, other)]
        unit = units[NANOSECONDS.get(units[1], 2**62) < NANOSECONDS.get(units[0], 2**62)]
        own, others = [it.astype(it.dtype.kind + "8[" + unit + "]").counts for it in (self, other)]
        return own, others, unit

    def __add__(self, other: Any) -> Any:
        a, b, unit = self._aligned(other)
        kind = {"Mm": "M", "mM": "M", "mm": "m"}[self.dtype.kind + other.dtype.kind]
        return Times(a + b, np.dtype(kind + "8[" + unit + "]"))

    def __sub__(self, other: Any) -> Any:
        a, b, unit = self._aligned(other)
        kind = {"Mm": "M", "MM": "m", "mm": "m"}[self.dtype.kind + other.dtype.kind]
        return Times(a - b, np.dtype(kind + "8[" + unit + "]"))

    def __truediv__(self, other: Any) -> Any:
        a, b, _ = self._aligned(other)
        return (
            a / b if self.dtype.kind + other.dtype.kind == "mm" else refuse("a quotient of dates")
        )

    def __lt__(self, other: Any) -> Any:
        return (self - other).counts < 0

    def __le__(self, other: Any) -> Any:
        return (self - other).counts <= 0

    def __gt__(self, other: Any) -> Any:
        return (self - other).counts > 0

    def __ge__(self, other: Any) -> Any:
        return (self - other).counts >= 0

    def diff(self) -> Any:
        return self[..., 1:] - self[..., :-1]

    def min(self) -> Any:
        return Times(self.counts.min(), self.dtype)

    def max(self) -> Any:
        return Times(self.counts.max(), self.dtype)


def _months(days: Any) -> Any:
    """Since January 1970. Counted from a March, a year ends with its leap day."""
    day = days + 719_468
    century = (4 * day + 3) // 146_097
    day = day - 146_097 * century // 4
    year = (4 * day + 3) // 1461
    day = day - 1461 * year // 4
    return (100 * century + year - 1970) * 12 + (5 * day + 2) // 153 + 2
