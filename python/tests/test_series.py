"""Many files become the array that xarray makes of them, and files that do not fit are named."""

import os
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from support import fresh, sea, write_series

Load = Callable[..., xr.DataArray]


@pytest.fixture
def load(cluster: Cluster, client: halocline.Client) -> Load:
    """Imports paths, given as a list, with some flags."""

    def imported(paths: list[Path], *flags: str) -> xr.DataArray:
        name = fresh()
        cluster.run("import", *paths, name, *flags)
        return client.open(name).to_xarray().load()

    return imported


def joined(paths: list[Path], dim: str = "time", **options: Any) -> xr.DataArray:
    parts = [xr.load_dataset(path, **options)["sst"] for path in paths]
    return xr.concat(parts, dim, coords="different", compat="equals", join="exact")


def assert_equal(found: xr.DataArray, due: xr.DataArray) -> None:
    xr.testing.assert_equal(found, due)
    assert found.dtype == due.dtype


def save(folder: Path, parts: list[xr.DataArray], **encoding: Any) -> list[Path]:
    paths = [folder / f"{index}.nc" for index in range(len(parts))]
    for part, path in zip(parts, paths, strict=True):
        part.to_dataset(name="sst").to_netcdf(path, encoding=encoding)
    return paths


@pytest.mark.parametrize("steps", [1, 7])
def test_each_file_has_its_own_packing_and_time_units(
    load: Load, tmp_path: Path, steps: int
) -> None:
    paths = write_series(tmp_path, sea(times=40), steps)
    found = load([tmp_path / "*" / "*.nc"], "--variable", "sst", "--concat-dim", "time")
    assert_equal(found, joined(paths))


def test_paths_may_come_in_any_order_and_need_no_flags(load: Load, tmp_path: Path) -> None:
    paths = write_series(tmp_path, sea(times=5))
    (paths[0].parent / ".partial.nc").write_text("still downloading")
    assert_equal(load(paths[::-1]), joined(paths))
    assert_equal(load([tmp_path / "**" / "*.nc"]), joined(paths))


def test_a_scalar_time_becomes_a_dimension(load: Load, tmp_path: Path) -> None:
    data = sea(times=4)
    parts = [data[step].assign_coords(depth=2.5, run=step // 2) for step in range(4)]
    paths = save(tmp_path, parts)
    assert_equal(load(paths), joined(paths))


def test_time_may_be_any_axis_and_other_coordinates_may_follow_it(
    load: Load, tmp_path: Path
) -> None:
    data = sea(times=7, lats=3).transpose("lat", "time", "lon")
    data = data.assign_coords(tide=data.isel(lon=0, drop=True), ship=("time", list("abcdefg")))
    paths = save(tmp_path, [data[:, :2], data[:, 2:3], data[:, 3:]])
    assert_equal(load(paths), joined(paths))


def test_a_descending_coordinate_joins_in_its_own_order(load: Load, tmp_path: Path) -> None:
    data = sea(times=3)
    paths = save(tmp_path, [data[:, 25:], data[:, :25]])
    assert_equal(load(paths, "--concat-dim", "lat"), joined(paths[::-1], "lat"))


def test_formats_and_types_may_differ(load: Load, tmp_path: Path) -> None:
    data = sea(times=6).to_dataset(name="sst")
    paths = [tmp_path / name for name in ["a.nc", "b.nc", "c.zarr"]]
    data.isel(time=[0, 1]).fillna(0).astype("i2").to_netcdf(paths[0], format="NETCDF3_CLASSIC")
    data.isel(time=[2, 3]).to_netcdf(paths[1])
    data.isel(time=[4, 5]).astype("f8").to_zarr(paths[2], zarr_format=2)
    assert_equal(load(paths), joined(paths))


def test_times_that_the_first_units_cannot_hold_stay_exact(load: Load, tmp_path: Path) -> None:
    times = pd.to_datetime(["2001-01-01 00:00:00", "2001-01-01 08:00:01", "2001-01-02 01:00:00"])
    data = sea(times=3).assign_coords(time=times)
    paths = save(tmp_path, [data[:1], data[1:2], data[2:]])
    assert_equal(load(paths), joined(paths))


def test_durations_in_different_units_are_converted(load: Load, tmp_path: Path) -> None:
    data = sea(times=2).assign_coords(lead=("time", pd.to_timedelta([24, 1], "h")))
    found = load(save(tmp_path, [data[0], data[1]]))
    np.testing.assert_array_equal(found.lead, data.lead)


def test_a_model_calendar_is_converted_in_its_own_terms(load: Load, tmp_path: Path) -> None:
    times = xr.date_range("2001-02-27", periods=6, calendar="360_day", use_cftime=True)
    data = sea(times=6).assign_coords(time=times)
    paths = save(tmp_path, [data[4:], data[:4]])
    assert_equal(load(paths), joined(paths[::-1]))


def test_times_that_give_no_dates_are_joined_as_numbers(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    hours = xr.Variable("time", [5.0, 1.0], {"units": "hours since 0000-01-01"})
    data, name = sea(times=2).assign_coords(time=hours), fresh()
    cluster.run("import", *save(tmp_path, [data[:1], data[1:]]), name)
    np.testing.assert_array_equal(client.open(name).read(), data[::-1])


def test_the_same_command_goes_on_after_the_client_is_killed(
    cluster: Cluster, client: halocline.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    data, name = sea(times=200, lats=200, lons=200), fresh()
    paths = save(tmp_path, [data[:100], data[100:]])
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    binary = os.environ.get("HALOCLINE_BIN", "halocline")
    with subprocess.Popen([binary, "--cluster", cluster.dir, "import", *paths, name]) as first:
        while not any(" ." in note.read_text() for note in tmp_path.glob("halocline/*")):
            assert first.poll() is None
        first.kill()
    assert name not in client
    assert "Going on with job" in cluster.run("import", *paths, name).stdout
    assert_equal(client[name].to_xarray().load(), data)
    assert [job.state for job in client.jobs() if job.output == name] == ["committed"]
    assert not list(tmp_path.glob("halocline/*"))


NOLEAP = xr.date_range("2007-01-01", periods=2, calendar="noleap", use_cftime=True)
MISFITS: dict[str, Callable[[xr.DataArray], xr.DataArray]] = {
    "both have time = 2006-12-03;": lambda data: data[[2, 3]],
    "overlap at time": lambda data: data[[1, 3]],
    "twice": lambda data: data[[3, 3]],
    "out of order": lambda data: data[[4, 3]],
    '"lon" has 59 cells, not 60': lambda data: data[3:, :, 1:],
    '"lat" has other values': lambda data: data[3:, ::-1],
    "(time, lon, lat), not (time, lat, lon)": lambda data: data[3:].transpose("time", "lon", "lat"),
    'only one has the coordinate "lon"': lambda data: data[3:].drop_vars("lon"),
    "no such coordinate": lambda data: data[3:].drop_vars("time"),
    "calendar is noleap": lambda data: data[3:].assign_coords(time=NOLEAP),
    'units are "K"': lambda data: data[3:].assign_attrs(units="K"),
}


@pytest.mark.parametrize("cause", MISFITS)
def test_a_file_that_does_not_fit_is_named(cluster: Cluster, tmp_path: Path, cause: str) -> None:
    data, name = sea(times=5), fresh()
    paths = save(tmp_path, [data[[0, 2]], MISFITS[cause](data)])
    refusal = cluster.run("import", tmp_path / "*.nc", name, check=False).stderr
    assert str(paths[1]) in refusal
    assert cause in refusal
    assert name not in cluster.run("ls").stdout


def test_other_mistakes_say_what_to_do(cluster: Cluster, tmp_path: Path) -> None:
    def refusal(*arguments: object) -> str:
        return cluster.run("import", *arguments, check=False).stderr

    pattern, data = tmp_path / "*.nc", sea(times=2)
    assert "no file matches" in refusal(pattern, "a")
    for step in range(2):
        xr.Dataset({"sst": data[[step]], "ice": data[[step]]}).to_netcdf(tmp_path / f"{step}.nc")
    assert "--variable: sst, ice" in refusal(pattern, "a")
    assert "give the array's name" in refusal(*tmp_path.glob("*.nc"), "--variable=sst")
    assert "time, lat, lon" in refusal(pattern, "a", "--variable=sst", "--concat-dim=day")
    (tmp_path / "1.nc").write_bytes((tmp_path / "1.nc").read_bytes()[:5000])
    assert "1.nc: it is" in refusal(pattern, "a", "--variable=sst")
