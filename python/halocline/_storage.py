"""What a variable's attributes and encoding say about its stored numbers.

The rules are those of `formats/src/cf/marks.rs`, and one table of tests holds both to them.
"""

import math
import re
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._types import Variable
from .errors import Invalid

FILLS = ("_FillValue", "missing_value")
FACTORS = ("scale_factor", "add_offset")
PACKING = {*FILLS, *FACTORS, "_Unsigned"}
#: What the NetCDF library stores in a cell that was never written. Bytes have no such value.
FLOAT_FILL = 9.969209968386869e36
INTEGER_FILLS = {
    "int16": -32767,
    "int32": -2147483647,
    "int64": -9223372036854775806,
    **{name: np.iinfo(name).max for name in ("uint16", "uint32", "uint64")},
}


def numbers_of(value: object) -> NDArray[Any]:
    """An attribute's numbers. Some writers give them as text."""
    if isinstance(value, bytes):
        value = value.decode(errors="replace")
    if not isinstance(value, str):
        numbers = np.ravel(np.asarray(value))
        return numbers if numbers.dtype.kind in "iuf" else np.array([])
    found: list[float] = []
    for word in value.replace(",", " ").split():
        with suppress(ValueError):
            is_whole = word.lstrip("+-").isdigit()
            found.append(int(word) if is_whole else float(re.sub(r"(?<=[0-9.])f$", "", word)))
    return np.array(found)


class Storage:
    """How a variable's numbers are stored, or were before xarray decoded them."""

    def __init__(self, variable: Variable) -> None:
        attrs, encoding = variable.attrs, variable.encoding
        self._attrs = attrs
        declared = self._shown = variable.dtype
        #: Whether the cells are still the stored numbers.
        self.is_raw = not PACKING.isdisjoint(attrs)
        # Only a file's own encoding has its type. Any other says how to write the cells.
        past = encoding if "dtype" in encoding and declared.kind in "iuf" else {}
        self._marks = attrs if self.is_raw else past
        if not self.is_raw and np.dtype(past.get("dtype", declared)).kind in "iuf":
            declared = np.dtype(past.get("dtype", declared))
        self._declared = declared
        # Of xarray's readers, only Zarr's records `chunks`.
        is_netcdf = bool(past) and "chunks" not in past
        self.lacks_fill = is_netcdf and "_FillValue" not in attrs and "_FillValue" not in past
        self._factors = {n: numbers_of(self._marks[n]) for n in FACTORS if n in self._marks}
        self._is_packed = bool(self._factors)
        self.dtype = declared
        #: Whether a range is the only sign that these bytes are still to be decoded, as unsigned.
        self.is_raw_by_range = False
        unsigned = str(self._marks.get("_Unsigned")).strip().lower()
        if declared.kind in "iu" and unsigned in ("true", "false"):
            self.dtype = np.dtype(f"{'u' if unsigned == 'true' else 'i'}{declared.itemsize}")
        elif declared == np.int8 and self._has_unsigned_range():
            if not self.is_raw and variable.dtype != declared:
                raise Invalid("its range says that its bytes are unsigned; open it undecoded")
            self.is_raw_by_range = not self.is_raw
            self.dtype, self.is_raw = np.dtype(np.uint8), True

    def _has_unsigned_range(self) -> bool:
        least, most = self._given_limits()
        return bool(
            isinstance(least, np.integer) and most is not None and least >= 0 and 127 < most < 256
        )

    def fills(self) -> list[float]:
        """The stored numbers that `_FillValue` and `missing_value` name, apart from NaN."""
        fills = set()
        for number in (x for name in FILLS for x in numbers_of(self._marks.get(name))):
            for reading in self._readings(number):
                fill = self._as_stored(reading)
                least, most = self._extremes()
                is_held = self.dtype.kind == "f" or (fill % 1 == 0 and least <= fill <= most)
                # A marker that no stored integer can equal was given in unpacked units.
                if self._is_packed and number.dtype.kind == "f" and not is_held:
                    packed = self._pack(reading)
                    fill = np.rint(packed) if abs(packed - np.rint(packed)) < 0.01 else fill
                # A number that the type cannot hold must not come to match zeros or infinities.
                with np.errstate(all="ignore"):
                    if self.dtype.kind != "f" or float(self.dtype.type(fill)) == fill:
                        fills.add(float(fill))
        return sorted(fill for fill in fills if not math.isnan(fill))

    def missed_fills(self) -> list[float]:
        """Those of `fills` that xarray's decoding cannot have matched.

        It converts the cells to their decoded type, and compares those exactly. It has masked the
        others already, so a cell that equals one now is a real value.
        """
        marks = {name: self._marks.get(name) for name in FILLS}
        compared = {
            self._as_stored(float(x)) if name == "_FillValue" and x.dtype.kind != "f" else float(x)
            for name, mark in marks.items()
            if not isinstance(mark, str | bytes)
            for x in numbers_of(mark)
        }
        with np.errstate(all="ignore"):
            return [
                x for x in self.fills() if float(np.array(x).astype(self._shown)) not in compared
            ]

    def integer_fill(self) -> float | None:
        """The default fill of integers that become floats anyway."""
        is_decoded = self._is_packed or bool(self.fills()) or self.limits() is not None
        has_one = self.lacks_fill and is_decoded and self.dtype == self._declared
        return INTEGER_FILLS.get(self.dtype.name) if has_one else None

    def limits(self) -> tuple[float, float] | None:
        """The least and the greatest valid stored number, unless all are valid."""
        limits = [-math.inf, math.inf]
        for side, limit in enumerate(self._given_limits()):
            if limit is None or np.isnan(limit):
                continue
            readings, is_upper = self._readings(limit), bool(side)
            if self._is_unpacked(limit):
                readings = [self._pack(x) for x in readings]
                readings = readings if self.dtype.kind == "f" else list(np.rint(readings))
                is_upper ^= self._factor("scale_factor", 1) < 0
            else:
                readings = [self._as_stored(x) for x in readings]
            limits[is_upper] = max(readings) if is_upper else min(readings)
        least, most = self._extremes()
        masks_some = limits[0] > least or limits[1] < most
        is_sound = limits[0] <= limits[1] and self.dtype.kind in "iuf"
        return (limits[0], limits[1]) if masks_some and is_sound else None

    def decoded(self, number: float, dtype: np.dtype[Any]) -> Any:
        """A stored number's value, rounded at each step as xarray rounds a cell's."""
        if dtype.kind != "f":
            return number
        with np.errstate(all="ignore"):
            value = np.array(self._as_stored(number) if self.dtype.kind == "f" else number, dtype)
            for name, step in zip(FACTORS, (np.multiply, np.add), strict=True):
                if name in self._factors:
                    given = self._marks[name]
                    step(
                        value, given if type(given) is float else self._factors[name][0], out=value
                    )
        return value[()]

    def decoded_range(self, limits: tuple[float, float], dtype: np.dtype[Any]) -> tuple[Any, Any]:
        """The least and the greatest valid cell of a type.

        A cell may have been unpacked in another type and then converted, as by a join with float64
        cells. It then has that type's rounding.
        """
        ends = [self.decoded(x, dtype) for x in limits]
        if self._is_packed and dtype.kind == "f":
            unpacked = np.result_type(self.dtype, *self._factors.values())
            ends += [dtype.type(self.decoded(x, unpacked)) for x in limits if unpacked.kind == "f"]
        return min(ends), max(ends)

    def _given_limits(self) -> list[Any]:
        if len(both := numbers_of(self._attrs.get("valid_range"))) == 2:
            return list(both)
        ends = [numbers_of(self._attrs.get(name)) for name in ("valid_min", "valid_max")]
        return [end[0] if len(end) else None for end in ends]

    def _is_unpacked(self, limit: Any) -> bool:
        """A limit is in unpacked units if it has the unpacked type and not the stored one."""
        factors = [self._marks[name] for name in self._factors]
        types = [factor.dtype for factor in factors if isinstance(factor, np.generic)]
        has_factors_type = limit.dtype != self._declared and limit.dtype in types
        is_wider = limit.dtype.kind == "f" and self.dtype.kind != "f"
        return self._is_packed and (has_factors_type or is_wider)

    def _readings(self, number: Any) -> list[float]:
        """A float32 attribute stands for its own value, or for the decimal it was rounded from."""
        is_narrower = number.dtype == np.float32 and self.dtype == np.float64
        return [float(number), float(str(number))] if is_narrower else [float(number)]

    def _as_stored(self, number: float) -> float:
        """What a cell holds once this number has been written to it."""
        if self.dtype.kind == "f":
            with np.errstate(all="ignore"):
                rounded = float(self.dtype.type(number))
            return number if rounded == 0 or math.isinf(rounded) else rounded
        least, most = self._extremes()
        span = most - least + 1
        if self.dtype.kind != self._declared.kind and -span / 2 <= number < span:
            return (number - least) % span + least
        return number

    def _extremes(self) -> tuple[float, float]:
        if self.dtype.kind not in "iu":
            return -math.inf, math.inf
        return np.iinfo(self.dtype).min, np.iinfo(self.dtype).max

    def _factor(self, name: str, default: float) -> float:
        return float(next(iter(self._factors.get(name, ())), default))

    def _pack(self, value: float) -> float:
        return (value - self._factor("add_offset", 0)) / (self._factor("scale_factor", 1) or 1)
