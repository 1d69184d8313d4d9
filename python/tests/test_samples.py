"""Real sea temperatures through the main jobs, from the command line and from Python."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr
from numpy.typing import NDArray

import halocline
from conftest import Cluster
from support import assert_same, fresh, run, smoothed

VARIABLE = "surface_temperature"


@pytest.fixture(scope="module")
def ostia(sample_data: Path) -> xr.DataArray:
    return xr.load_dataset(sample_data / "ostia_monthly.nc")[VARIABLE]


def check(job: str, result: xr.DataArray, ostia: xr.DataArray) -> None:
    values = ostia.values
    expected: dict[str, NDArray[Any]] = {
        # So few float32 cells of one magnitude sum exactly in float64, in any order.
        "cumsum": values.cumsum(0, np.float64).astype(np.float32),
        "cummax": np.fmax.accumulate(values),
        "ffill": ostia.ffill("time", limit=7).values,
        "smooth": smoothed(smoothed(values, (False, True)), (False, True)),
    }
    assert_same(result.values, expected[job])
    for dim in ostia.dims:
        assert (result[dim].values == ostia[dim].values).all()
    assert result.attrs["units"] == "K"


def test_ostia_from_the_command_line(
    cluster: Cluster, sample_data: Path, ostia: xr.DataArray, tmp_path: Path
) -> None:
    sst, grid = fresh(), "time=12,latitude=9,longitude=100"
    path = sample_data / "ostia_monthly.nc"
    cluster.run("import", path, sst, "--variable", VARIABLE, "--chunks", grid)
    jobs = {
        "cumsum": "--dim time",
        "cummax": "--dim time",
        "ffill": "--dim time --limit 7",
        "smooth": "--dims latitude,longitude --periodic longitude --passes 2",
    }
    for job, flags in jobs.items():
        output = fresh()
        cluster.run(job, sst, output, *flags.split())
        cluster.run("export", output, tmp_path / f"{job}.zarr")
        for store in (tmp_path / f"{job}.zarr", cluster.run("url", output).stdout.strip()):
            check(job, xr.open_zarr(store)[output], ostia)


def test_ostia_from_python(client: halocline.Client, ostia: xr.DataArray) -> None:
    sst = client.put(fresh(), ostia, chunks=(12, 9, 100))
    plans = {
        "cumsum": sst.cumsum("time"),
        "cummax": sst.cummax("time"),
        "ffill": sst.ffill("time", limit=7),
        "smooth": sst.smooth(["latitude", "longitude"], passes=2, periodic=["longitude"]),
    }
    for job, plan in plans.items():
        result = run(plan)
        check(job, result.to_xarray(), ostia)
        check(job, xr.open_zarr(result.zarr_url())[result.name], ostia)


def test_the_gaps_in_coads_are_filled(
    cluster: Cluster, client: halocline.Client, sample_data: Path
) -> None:
    path, imported, filled = sample_data / "coads_climatology.cdf", fresh(), fresh()
    sst = xr.load_dataset(path, decode_times=False)["SST"]
    cluster.run("import", path, imported, "--variable", "SST", "--chunks", "TIME=1")
    cluster.run("ffill", imported, filled, "--dim", "TIME")
    for array in (client[filled], run(client.put(fresh(), sst).ffill("TIME"))):
        result = array.to_xarray()
        assert_same(result.values, sst.ffill("TIME").values)
        assert_same(result["TIME"].values, sst["TIME"].values)
        assert result.count() > sst.count()
