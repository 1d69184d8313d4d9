"""Regridding by ESMF's weights, beside a dense matrix product."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from halocline import Invalid, Regridder
from support import N, assert_same, fresh, sea

DATA = sea(40, 12, 20)
GRID = xr.Dataset(coords={"lat": [-40.0, 0, 40], "lon": np.arange(7.0) * 16})


@pytest.fixture(scope="module")
def sst(client: halocline.Client) -> halocline.Array:
    return client.put(fresh(), DATA, chunks={"time": 7, "lon": 8})


@pytest.fixture(autouse=True)
def _any_matrix(monkeypatch: pytest.MonkeyPatch) -> None:
    """Random weights test the product best. `test_meanings.py` shows that they would be refused."""
    monkeypatch.setattr("halocline._regrid.check_near", lambda *_: None)


def weights(count: int, cells: int = 21) -> xr.Dataset:
    """In no order, with repeats. The last cell has none."""
    random = np.random.default_rng(count)
    lists = {"row": random.integers(1, cells, count), "col": random.integers(1, 241, count)}
    return xr.Dataset({k: ("n_s", it) for k, it in (lists | {"S": random.random(count)}).items()})


def product(file: xr.Dataset, cells: xr.DataArray, shape: tuple[int, ...] = (3, 7)) -> Any:
    flat, rows = cells.values.reshape(len(cells), -1), file["row"].values - 1
    sums = np.zeros((np.prod(shape), len(cells)))
    np.add.at(sums, rows, (flat[:, file["col"].values - 1] * file["S"].values).T)
    sums[np.bincount(rows, minlength=len(sums)) == 0] = N
    return sums.T.reshape(-1, *shape)


@pytest.mark.parametrize("count", [30, 240, 1000])
def test_weights_from_a_file(sst: halocline.Array, tmp_path: Path, count: int) -> None:
    (file := weights(count)).to_netcdf(tmp_path / "weights.nc")
    regrid = Regridder(sst, GRID, weights=tmp_path / "weights.nc")
    cells = DATA if count < 100 else DATA.fillna(1)
    plan = sst if count < 100 else sst.fillna(1)
    due = xr.DataArray(product(file, cells).astype("f4"), {"time": DATA.time, **GRID.coords})
    assert due.notnull().any()
    for array in (plan, plan.transpose("lon", "time", "lat")):
        xr.testing.assert_equal(found := regrid(array).compute(), due)
        assert (found.dtype.name, found.attrs["units"]) == ("float32", "degC")


def test_missing_cells_can_be_left_out(sst: halocline.Array) -> None:
    file = weights(100)
    file["S"] = file["S"] / np.bincount(file["row"], file["S"])[file["row"]]
    share, regrid = product(file, DATA.notnull()), Regridder(sst, GRID, weights=file)
    due = product(file, DATA.fillna(0)) / np.where(share >= 0.7, share, N)
    np.testing.assert_allclose(regrid(sst, skipna=True, na_thres=0.3).values, due, rtol=1e-7)


def test_a_large_grid_that_the_file_describes(sst: halocline.Array) -> None:
    places = {name: ("n_b", np.arange(360_000.0) + k) for k, name in enumerate(["xc_b", "yc_b"])}
    file = weights(99_999, 360_000).assign(places | {"dst_grid_dims": ("rank", [450, 800])})
    found = Regridder(sst, weights=file)(sst[:3].astype(float)).compute()
    assert_same(found.values, product(file, DATA[:3], (800, 450)))
    assert (found.dims, found.lat[1, 0]) == (("time", "y", "x"), 451)


def test_weights_are_stored_once_and_serve_saved_plans(
    cluster: Cluster, client: halocline.Client, sst: halocline.Array, tmp_path: Path
) -> None:
    name, latest = fresh(), client.latest(sst.name)
    first = Regridder(sst, GRID, weights=weights(30), name=name)
    Regridder(latest, GRID, weights=weights(30), name=name)(latest).save(tmp_path / "plan.json")
    assert len(client.versions(name)) == 1
    cluster.run("run", tmp_path / "plan.json", output := fresh())
    assert_same(client[output].read(), first(sst).values)
    with pytest.raises(halocline.Conflict):
        Regridder(sst, GRID, weights=weights(31), name=name)


def test_a_curvilinear_grid_takes_only_its_own_arrays(client: halocline.Client) -> None:
    lat, lon = (it.values for it in xr.broadcast(DATA.lat, DATA.lon))
    places = {"lat": (("y", "x"), lat + lon / 99), "lon": (("y", "x"), lon)}
    curved = client.put(fresh(), xr.DataArray(DATA.values, places, ("time", "y", "x")))
    regrid = Regridder(curved, GRID, weights=weights(30))
    assert_same(regrid(curved.T).values, product(weights(30), DATA).astype("f4"))
    for other in (curved[:, ::-1], curved.roll(x=3, roll_coords=True)):
        with pytest.raises(Invalid, match="differs from that of the Regridder's source"):
            regrid(other)


@pytest.mark.parametrize("units", ["degrees", "radians"])
def test_grids_must_lie_where_the_file_says(sst: halocline.Array, units: str) -> None:
    file, scale = weights(30), np.pi / 180 if units == "radians" else 1
    for end, grid in {"a": DATA, "b": GRID}.items():
        for axis, it in zip("yx", xr.broadcast(grid.lat, grid.lon - 360), strict=True):
            cells = (it.values.ravel() * scale).astype("f4")
            file[f"{axis}c_{end}"] = (f"n_{end}", cells, {"units": units})
    found = Regridder(sst, GRID, weights=file)(sst)
    assert_same(found.values, product(file, DATA).astype("f4"))
    for source in (sst[:, ::-1], sst.roll(lon=3, roll_coords=True)):
        with pytest.raises(Invalid, match="a source whose cell"):
            Regridder(source, GRID, weights=file)
    with pytest.raises(Invalid, match="a target whose cell"):
        Regridder(sst, GRID.isel(lat=[2, 1, 0]), weights=file)


def test_refusals(sst: halocline.Array) -> None:
    file = weights(30)
    regrid = Regridder(sst, GRID, weights=file)
    calls: dict[str, Any] = {
        "coordinates differ": lambda: regrid(sst[:, ::-1]).explain(),
        "has length": lambda: regrid(sst[:, 1:]).explain(),
        "there is no 'lat'": lambda: regrid(sst[:, 0]),
        "not for a source of 24 cells": lambda: Regridder(sst[..., :2], GRID, weights=file),
        "counted from 1": lambda: Regridder(sst, GRID, weights=file.assign(row=file["row"] * 0)),
        r"shape \[20, 12\]": lambda: Regridder(
            sst, GRID, weights=file.assign(src_grid_dims=("rank", [12, 20]))
        ),
        "1 to 4194304": lambda: sst._then(
            "regrid", dims=["lon"], rows=0, columns=0, weights=1, to=[["x", 4194305]]
        ).explain(),
        "lacks some": lambda: Regridder(sst, GRID, weights=file.drop_vars("S")),
        "give it as target": lambda: Regridder(sst, weights=file),
        "give dims": lambda: Regridder(sst.rename(lat="y"), GRID, weights=file),
    }
    for message, call in calls.items():
        with pytest.raises(Invalid, match=message):
            call()
