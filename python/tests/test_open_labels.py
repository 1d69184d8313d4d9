"""Known issues of values and labels that do not show where they came from."""

from contextlib import suppress

import pytest
import xarray as xr

import halocline
from support import fresh


@pytest.mark.xfail(reason="the label might name a sensor", raises=AssertionError, strict=True)
def test_a_time_is_not_appended_again_under_a_stamp_of_any_name(client: halocline.Client) -> None:
    coords = {"time": ("obs", xr.date_range("2020", periods=2)), "stamp": ("obs", [1, 2])}
    seen = xr.DataArray([1.0, 2], coords, "obs")
    client.put(name := fresh(), seen)
    with suppress(halocline.Invalid):
        client.put(name, seen.assign_coords(stamp=seen.stamp + 2), append_dim="obs")
    assert client[name].shape == (2,)


@pytest.mark.xfail(reason="it is taken to be unchanged", raises=AssertionError, strict=True)
def test_a_part_does_not_get_a_scalar_that_it_lacks(client: halocline.Client) -> None:
    client.put(name := fresh(), xr.DataArray([1.0], {"time": [0], "reftime": 0}, "time"))
    whole = client.put(name, xr.DataArray([2.0], {"time": [1]}), append_dim="time")
    assert "reftime" not in whole.coords or whole.reftime.isnull().any()
