"""Dates that are written as the digits of a number are as far apart as the calendar says."""

from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from support import fresh


def series(client: halocline.Client, stamps: Any, cells: Any, **attrs: str) -> halocline.Array:
    return client.put(fresh(), xr.DataArray(cells, {"time": ("time", stamps, attrs)}, "time"))


@pytest.mark.parametrize(
    ("units", "calendar", "stamps", "places"),
    [
        ("day as %Y%m%d.%f", "standard", [20000228.5, 20000229.0, 20000302.5], [0, 0.5, 3]),
        ("day as %Y%m%d.%f", "360_day", [20000228.5, 20000230.5, 20000302.5], [0, 2, 4]),
        ("month as %Y%m.%f", "standard", [199911.0, 199912.0, 200003.0], [0, 1, 4]),
        ("year as %Y.%f", "standard", [1999.5, 2000.0, 2001.5], [0, 0.5, 2]),
        ("YYYYMMDD", "standard", [19991231, 20000101, 20000104], [0, 1, 4]),
    ],
)
def test_distances_follow_the_calendar(
    client: halocline.Client, units: str, calendar: str, stamps: Any, places: list[float]
) -> None:
    line = series(client, stamps, [0, np.nan, places[2]], units=units, calendar=calendar)
    filled = line.interpolate_na("time").compute()
    np.testing.assert_allclose(filled.values, places)
    assert filled.time.values.tolist() == stamps
    np.testing.assert_allclose(
        line.interpolate_na("time").differentiate("time").compute().values, 1
    )
    assert float(line.interpolate_na("time").integrate("time")) == pytest.approx(places[2] ** 2 / 2)


@pytest.mark.parametrize(
    ("units", "stamps"),
    [("yyyymmddhh", [2000013123, 2000020100]), ("day as %Y%m%d.%f", [20000229, 20000230])],
)
def test_other_digits_are_no_distances(client: halocline.Client, units: str, stamps: Any) -> None:
    line = series(client, stamps, [1.0, 2], units=units)
    for measure in (line.interpolate_na, line.differentiate, line.integrate):
        with pytest.raises(halocline.Invalid, match="cannot measure along"):
            measure("time").compute()
