"""Dates, between xarray's form and the API's. Only the cluster reads a coordinate's time units."""

import base64
import re
import warnings
from typing import Any

import cftime
import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.coders import CFDatetimeCoder, CFTimedeltaCoder

from ._session import Json
from ._types import Variable

#: Uploaded dates keep the units of the file that they came from only if those are this simple.
PLAIN_UNITS = re.compile(r"[a-z]+ since -?\d{4,}-\d\d-\d\d([T ]\d\d:\d\d(:\d\d(\.\d+)?)?)?")
#: The length of each unit that xarray counts in.
NANOSECONDS = {"day": 864e11, "hour": 36e11, "minute": 6e10, "second": 1e9}
NANOSECONDS |= {"millisecond": 1e6, "microsecond": 1e3}


def dated(coord: Json, shape: list[int]) -> Variable:
    """A coordinate's `dates`: `datetime64` with NaT for a missing one, or cftime's with None."""
    dates, attrs = coord["dates"], dict(coord["attrs"])
    counts = np.frombuffer(base64.b64decode(dates["data"]), "<i8").astype("int64")
    values: NDArray[Any]
    if dates["unit"] == "nanoseconds":
        values = counts.view("M8[ns]")
    else:
        values, is_there = np.full(counts.shape, None), counts != np.iinfo("int64").min
        if is_there.any():
            units = "microseconds since 1970-01-01"
            values[is_there] = cftime.num2date(counts[is_there], units, dates["calendar"])
    del attrs["units"]
    encoding = {"units": dates["units"]}
    if coord["dims"] not in ([], [coord["name"]]):
        # Dask may hold it, and xarray then writes its units only along with a type.
        encoding["dtype"] = "float64" if coord["dtype"].startswith("float") else "int64"
    if attrs.pop("calendar", None):
        encoding["calendar"] = dates["calendar"]
    return xr.Variable(coord["dims"], values.reshape(shape), attrs, encoding)


def as_numbers(variable: Variable, name: str) -> Variable:
    """Dates and durations as numbers, in units that have only one reading."""
    variable = variable.to_base_variable()
    # Only these say what the numbers mean. The rest of an encoding is about some file.
    kept = ("units", "calendar", "dtype")
    variable.encoding = {k: v for k, v in variable.encoding.items() if k in kept}
    if variable.dtype == object and (is_missing := variable.isnull().values).any():
        present = xr.Variable("time", variable.values[~is_missing], {}, variable.encoding)
        numbers = as_numbers(present, name)
        if numbers.dtype != object:
            gap = np.nan if numbers.dtype.kind == "f" else np.iinfo("int64").min
            values = np.full(variable.shape, gap, numbers.dtype if np.isnan(gap) else "int64")
            values[~is_missing] = numbers.values
            return xr.Variable(variable.dims, values, variable.attrs | numbers.attrs)
    stored = variable.encoding.pop("dtype", None)
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Time.* can't be serialized faithfully")
        encoded = _encoded(variable, name)
    if encoded.dtype == variable.dtype:
        return encoded
    stored = np.dtype("int64" if stored is None else stored)
    if stored.name == "float32" and (single := _as_float32(variable, encoded)) is not None:
        return single
    is_rounded = _is_rounded(variable, encoded, was_float=stored.kind == "f")
    return _in_nanoseconds(variable, encoded) if is_rounded else encoded


def _as_float32(times: Variable, encoded: Variable) -> Variable | None:
    """The float32 that these times were read from, if they were. It shows how exact they are."""
    numbers = np.where(times.isnull().values, np.nan, encoded.values)
    single = numbers.astype("float32")
    if not np.allclose(single, numbers, rtol=1e-14, atol=1e-9, equal_nan=True):
        return None
    found = encoded.copy(data=single)
    return found if times.dtype == object or _decoded(found).equals(times) else None


def _is_rounded(times: Variable, encoded: Variable, was_float: bool) -> bool:
    """Whether floats would lose nanoseconds, other than those that reading a float has made up."""
    if times.dtype not in ("M8[ns]", "m8[ns]") or encoded.dtype.kind != "f":
        return False
    is_there = ~np.isnat(times.values)
    nanoseconds = abs((times.values[is_there].view("int64") + 500) % 1000 - 500)
    if not nanoseconds.any():
        return False
    unit = _unit(encoded.attrs["units"])
    noise = np.spacing(abs(encoded.values[is_there])) * unit + 1
    return not (was_float and (nanoseconds <= noise).all() and _decoded(encoded).equals(times))


def _in_nanoseconds(times: Variable, encoded: Variable) -> Variable:
    units = "nanoseconds since 1970-01-01" if times.dtype.kind == "M" else "nanoseconds"
    return xr.Variable(times.dims, times.values.view("int64"), encoded.attrs | {"units": units})


def _decoded(numbers: Variable) -> Variable:
    with warnings.catch_warnings(action="ignore"):
        return CFTimedeltaCoder("ns", True).decode(CFDatetimeCoder().decode(numbers)).load()


def _unit(units: object) -> float:
    """The nanoseconds in the unit that times are counted in."""
    return NANOSECONDS.get(str(units).strip().partition(" ")[0].lower().removesuffix("s"), 1)


def _encoded(variable: Variable, name: str) -> Variable:
    if variable.dtype.kind in "mM":
        # In units that are finer than the values' own resolution, xarray fails or gives NaT.
        tick = np.ones((), variable.dtype.str.replace("M", "m")) / np.timedelta64(1, "ns")
        if _unit(variable.encoding.get("units")) < tick:
            variable.encoding.pop("units", None)
    try:
        return _in_plain_units(variable, name)
    except ValueError:
        variable.encoding.pop("units", None)
        return _in_plain_units(variable, name)


def _in_plain_units(variable: Variable, name: str) -> Variable:
    encoded = CFDatetimeCoder().encode(variable, name)
    if encoded.dtype != variable.dtype and not PLAIN_UNITS.fullmatch(encoded.attrs["units"]):
        variable.encoding.pop("units", None)
        encoded = CFDatetimeCoder().encode(variable, name)
    return CFTimedeltaCoder().encode(encoded, name)
