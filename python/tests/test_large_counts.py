"""Large counts of time are never rounded, and many labels do not stall an append."""

from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from support import fresh


def test_a_missing_time_does_not_round_the_others(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    times = np.array(["2020-01-01", "2023-05-06T07:08:09.123456789", "NaT"], "M8[ns]")
    xr.DataArray(times, dims="x", name="onset").to_netcdf(path := tmp_path / "onset.nc")
    name = fresh()
    assert "would round" in cluster.run("import", path, name, check=False).stderr
    cluster.run("import", path, name, "--no-valid-range")
    assert client[name].read()[1] == (times[1] - times[0]).astype("int64")


def test_many_unordered_labels_are_appended_once(client: halocline.Client) -> None:
    stations = np.random.default_rng(0).permutation(300_000)
    cells = xr.DataArray(np.ones(len(stations), "int8"), {"station": stations})
    name = client.put(fresh(), cells[:10]).name
    with pytest.raises(halocline.Invalid):
        client.put(name, cells[[10, 11, 10]], append_dim="station")
    assert client.put(name, cells[10:], append_dim="station").shape == cells.shape


def test_an_append_of_a_missing_time_blames_no_valid_range(
    cluster: Cluster, tmp_path: Path
) -> None:
    name = fresh()
    for day, wait in enumerate(["1", "NaT"]):
        waits = np.array([wait], "m8[D]").astype("m8[ns]")
        xr.Dataset({"wait": ("time", waits)}, {"time": [day]}).to_netcdf(tmp_path / f"{day}.nc")
    cluster.run("import", tmp_path / "0.nc", name)
    appended = cluster.run("import", tmp_path / "1.nc", name, "--append-dim=time", check=False)
    assert "it has missing times" in appended.stderr
