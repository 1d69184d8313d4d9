"""Coordinates that are too large to keep are left out, and are still compared in full."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray as xr

from importing import Importer, importer

#: Two grids of this shape fit as float32, and do not as float64.
SHAPE = (2100, 2000)
UNITS = {"units": "days since 2020-01-01"}


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("grids")) as running:
        yield running


def save(site: Importer, data: xr.Dataset) -> Path:
    encoding = {name: {"zlib": True, "complevel": 1} for name in data.variables}
    data.to_netcdf(path := site.path(".nc"), encoding=encoding)
    return path


def day(site: Importer, number: int, lat: Any, lon: Any) -> Path:
    coords = {"time": ("time", [number], UNITS), "lat": (("y", "x"), lat), "lon": (("y", "x"), lon)}
    cells = np.zeros((1, *SHAPE), "u1")
    return save(site, xr.Dataset({"ice": (("time", "y", "x"), cells)}, coords))


def test_grids_that_differ_anywhere_are_not_joined(site: Importer) -> None:
    lat, lon, bent = np.zeros(SHAPE), np.ones(SHAPE), np.zeros(SHAPE)
    bent[1000, 1000] = 10
    array = site.load(first := day(site, 1, lat, lon))
    assert array.attrs["coordinates_left_out"] == "lat lon"
    for grid in [(bent, lon), (lon, lat), (bent.astype("f4"), lon.astype("f4"))]:
        second = day(site, 2, *grid)
        assert "other values" in site.refusal(second, "--append-dim=time", name=array.name)
        assert "does not fit" in site.cluster.run("import", first, second, "a", check=False).stderr
    same = day(site, 2, lat.astype("f4"), lon.astype("f4"))
    site.cluster.run("import", same, array.name, "--append-dim=time")


def test_a_grid_that_grows_past_the_limit_is_left_out(site: Importer) -> None:
    def hours(first: int) -> Path:
        dims, zeros = ("Time", "y", "x"), np.zeros((24, 400, 400), "f4")
        coords = {"XTIME": ("Time", first + np.arange(24), UNITS), "XLAT": (dims, zeros)}
        coords["XLONG"] = (dims, zeros)
        return save(site, xr.Dataset({"T2": (dims, zeros.astype("u1"))}, coords))

    paths = [hours(24 * number) for number in range(4)]
    site.cluster.run("import", *(f"file://{path}" for path in paths), "series")
    site.cluster.run("import", paths[0], "nightly")
    for path in paths[1:]:
        site.cluster.run("import", path, "nightly", "--append-dim=Time")
    for array in [site.client["series"], site.client["nightly"]]:
        assert (array.shape[0], list(array.coords)) == (96, ["XTIME"])
        assert array.attrs["coordinates_left_out"] == "XLAT XLONG"


def test_text_past_the_limit_is_refused_unread(site: Importer) -> None:
    with netCDF4.Dataset(path := site.path(".nc"), "w") as file:
        file.createDimension("x", 3)
        file.createDimension("letters", 1 << 28)
        file.createVariable("name", "S1", ("x", "letters"))
        file.createVariable("rain", "f4", ("x",)).coordinates = "name"
    assert "bytes of text are past the limit" in site.refusal(path)
