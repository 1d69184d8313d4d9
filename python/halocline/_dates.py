"""Dates, between xarray's form and the API's. Only the cluster reads a coordinate's time units."""

import base64
import re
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
    variable.encoding = {k: v for k, v in variable.encoding.items() if k in ("units", "calendar")}
    if variable.dtype == object and (is_missing := variable.isnull().values).any():
        present = xr.Variable("time", variable.values[~is_missing], {}, variable.encoding)
        numbers = as_numbers(present, name)
        if numbers.dtype != object:
            gap = np.nan if numbers.dtype.kind == "f" else np.iinfo("int64").min
            values = np.full(variable.shape, gap)
            values[~is_missing] = numbers.values
            return xr.Variable(variable.dims, values, variable.attrs | numbers.attrs)
    try:
        return _encoded(variable, name)
    except ValueError:
        # xarray cannot count in units that are finer than the values' own resolution.
        variable.encoding.pop("units", None)
        return _encoded(variable, name)


def _encoded(variable: Variable, name: str) -> Variable:
    encoded = CFDatetimeCoder().encode(variable, name)
    if encoded.dtype != variable.dtype and not PLAIN_UNITS.fullmatch(encoded.attrs["units"]):
        variable.encoding.pop("units", None)
        encoded = CFDatetimeCoder().encode(variable, name)
    return CFTimedeltaCoder().encode(encoded, name)
