"""Sea temperatures in NetCDF files through the main jobs, from the command line and from Python.

Each job runs on published files, and on files with the same layout that the tests write.
"""

from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.typing import NDArray

import halocline
from conftest import Cluster
from support import assert_same, fresh, run, smoothed

VARIABLE = "surface_temperature"


def write_like_ostia(path: Path) -> None:
    """NetCDF-4 with an unlimited time, and land that is marked by a fill value of 1e20."""
    cells = np.random.default_rng(1).uniform(289, 305, (54, 18, 432)).astype(np.float32)
    cells[:, 3:12, 90:210] = np.nan
    coords: dict[str, Any] = {
        "time": pd.date_range("2006-04-01", periods=54, freq="MS"),
        "latitude": np.linspace(-5, 4.4, 18, dtype=np.float32),
        "longitude": np.linspace(0, 360, 432, endpoint=False, dtype=np.float32),
    }
    sst = xr.DataArray(cells, coords, name=VARIABLE, attrs={"units": "K"})
    sst.to_netcdf(path, unlimited_dims=["time"], encoding={VARIABLE: {"_FillValue": 1e20}})


def write_like_coads(path: Path) -> None:
    """Classic NetCDF with gaps that come and go, and times that count from the year 0."""
    random = np.random.default_rng(2)
    cells = random.uniform(-2, 32, (3, 90, 180)).astype(np.float32)
    cells[random.random(cells.shape) < 0.4] = np.nan
    time = ("TIME", [366.0, 1096.485, 1826.97], {"units": "hour since 0000-01-01 00:00:00"})
    sst = xr.Dataset({"SST": (["TIME", "COADSY", "COADSX"], cells)}, {"TIME": time})
    marks = {"SST": {"_FillValue": np.float32(-1e34), "missing_value": np.float32(-1e34)}}
    sst.to_netcdf(path, format="NETCDF3_CLASSIC", unlimited_dims=["TIME"], encoding=marks)


PUBLISHED = pytest.param("published", marks=pytest.mark.needs("sample_data"))


@pytest.fixture(scope="module", params=["written", PUBLISHED])
def files(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Path:
    """A folder that holds `ostia_monthly.nc` and `coads_climatology.cdf`."""
    if request.param == "published":
        return Path(request.getfixturevalue("sample_data"))
    folder = tmp_path_factory.mktemp("written")
    write_like_ostia(folder / "ostia_monthly.nc")
    write_like_coads(folder / "coads_climatology.cdf")
    return folder


@pytest.fixture(scope="module")
def ostia(files: Path) -> xr.DataArray:
    return xr.load_dataset(files / "ostia_monthly.nc")[VARIABLE]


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
    cluster: Cluster, files: Path, ostia: xr.DataArray, tmp_path: Path
) -> None:
    sst, grid = fresh(), "time=12,latitude=9,longitude=100"
    path = files / "ostia_monthly.nc"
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
    cluster: Cluster, client: halocline.Client, files: Path
) -> None:
    path, imported, filled = files / "coads_climatology.cdf", fresh(), fresh()
    sst = xr.load_dataset(path, decode_times=False)["SST"]
    cluster.run("import", path, imported, "--variable", "SST", "--chunks", "TIME=1")
    cluster.run("ffill", imported, filled, "--dim", "TIME")
    for array in (client[filled], run(client.put(fresh(), sst).ffill("TIME"))):
        result = array.to_xarray()
        assert_same(result.values, sst.ffill("TIME").values)
        assert_same(result["TIME"].values, sst["TIME"].values)
        assert result.count() > sst.count()


@pytest.mark.parametrize(
    ("file", "variable", "missing", "extremes"),
    [
        ("ostia_monthly.nc", None, 110_970, (289.15, 304.35)),
        ("Arctic20_1to5Feb_2016.nc", "temperature", 119_370, (-1.93, 8.23)),
        ("coads_climatology.cdf", None, 20_103, (-2.2, 32.0)),
        ("ctorca.nc", "sosstsst", 51_835, (-2.16, 30.41)),
        ("SMALL_total_column_co2.nc", None, 0, (374.34, 402.20)),
        ("A1B_north_america.nc", None, 0, (257.32, 306.07)),
        ("orca2_votemper.nc", None, 10_209, (-2.07, 29.83)),
    ],
)
def test_published_files_have_their_known_gaps_and_ranges(
    cluster: Cluster,
    client: halocline.Client,
    sample_data: Path,
    file: str,
    variable: str | None,
    missing: int,
    extremes: tuple[float, float],
) -> None:
    name = fresh()
    cluster.run("import", sample_data / file, name, *(["--variable", variable] if variable else []))
    cells = client[name].read()
    assert np.isnan(cells).sum() == missing
    assert (np.nanmin(cells), np.nanmax(cells)) == pytest.approx(extremes, abs=0.01)
