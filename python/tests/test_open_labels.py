"""Known issues of values and labels that do not show where they came from."""

import math
from contextlib import suppress
from pathlib import Path

import pytest
import xarray as xr

import halocline
from conftest import Cluster
from support import fresh, sea


@pytest.mark.xfail(
    reason="a bare number does not show its origin", raises=AssertionError, strict=True
)
@pytest.mark.parametrize("origin", ["date", "shape"])
def test_a_number_calculated_from_the_array_is_refused_later(
    cluster: Cluster, client: halocline.Client, tmp_path: Path, origin: str
) -> None:
    data = sea(4, 2, 2)
    sst = client.put(fresh(), data[:3])
    number = (
        math.sqrt(len(sst))
        if origin == "shape"
        else math.sin(sst.time[-1].dt.dayofyear.item() / 58)
    )
    (sst * number).save(path := tmp_path / "plan.json")
    client.put(sst.name, data[3:], append_dim="time")
    assert cluster.run("run", path, fresh(), check=False).returncode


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
