"""An analyst's whole calculations, each as one job, against xarray on generated and real data."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halocline
from support import N, assert_same_bytes, fresh, run, smoothed

RHO, CP = 1026.0, 3992.0


@dataclass
class Sea:
    """The inputs, as DataArrays or as stored arrays."""

    sst: Any
    mmm: Any
    p90: Any
    temp: Any
    dz: xr.DataArray
    window: int = 84
    gap: str = "5D"
    #: Applied to each step's result.
    then: Callable[[Any], Any] = lambda plan: plan


def anomaly_total(sea: Sea) -> Any:
    g = sea.sst.groupby("time.dayofyear")
    return sea.then(g - sea.then(g.mean())).cumsum("time")


def heat_content(sea: Sea) -> Any:
    total = sea.then(sea.temp * sea.dz).cumsum("depth", missing="keep")
    return sea.then(sea.then(total) * RHO) * CP


def heating_weeks(sea: Sea) -> Any:
    h = sea.then(sea.sst - sea.mmm)
    return sea.then(sea.then(h.where(sea.then(h >= 1), 0)).rolling(time=sea.window).sum()) / 7


def heat_wave(sea: Sea) -> Any:
    hot = sea.then(sea.sst.groupby("time.dayofyear") > sea.p90)
    return hot.cumsum("time", reset=sea.then(~hot))


def year_to_date(sea: Sea) -> Any:
    return sea.sst.groupby("time.year").cumsum("time")


def interpolated(sea: Sea) -> Any:
    return sea.sst.interpolate_na("time", max_gap=sea.gap)


def soft(sea: Sea) -> Any:
    filled = sea.then(sea.sst.ffill("time", limit=7))
    return filled.smooth(("lat", "lon"), passes=3, periodic=("lon",))


def fronts(sea: Sea) -> Any:
    s = sea.then(soft(sea))
    return halocline.hypot(sea.then(s.differentiate("lat")), sea.then(s.differentiate("lon")))


def xarray_anomaly_total(sea: Sea) -> Any:
    g = sea.sst.groupby("time.dayofyear")
    # The mean is rounded to float32, as Halocline's is, or its error would add up.
    mean = sea.sst.astype(float).groupby("time.dayofyear").mean().astype(np.float32)
    return running((g - mean).assign_coords(sea.sst.coords))


def xarray_heat_content(sea: Sea) -> Any:
    return running(sea.temp * sea.dz, "depth").where(sea.temp.notnull()) * RHO * CP


def xarray_heating_weeks(sea: Sea) -> Any:
    h = sea.sst - sea.mmm
    return (h.where(h >= 1, 0).astype(float).rolling(time=sea.window).sum() / 7).astype(np.float32)


def xarray_heat_wave(sea: Sea) -> Any:
    hot = (sea.sst.groupby("time.dayofyear") > sea.p90).assign_coords(sea.sst.coords)
    total = hot.cumsum("time")
    return (total - total.where(~hot).ffill("time").fillna(0)).astype(np.int64)


def xarray_soft(sea: Sea) -> Any:
    filled = sea.sst.ffill("time", limit=7)
    for _ in range(3):
        filled = filled.copy(data=smoothed(filled.values, (False, True)))
    return filled


def xarray_fronts(sea: Sea) -> Any:
    s = xarray_soft(sea)
    # NumPy would work out the weights in the coordinates' type, which loses most of a small slope.
    wide = s.astype(float).assign_coords(lat=s.lat.astype(float), lon=s.lon.astype(float))
    slope = np.hypot(wide.differentiate("lat").values, wide.differentiate("lon").values)
    return s.copy(data=slope.astype(np.float32))


def running(array: xr.DataArray, dim: str = "time") -> xr.DataArray:
    """xarray's sum in float64, with land kept missing."""
    total = array.astype(float).cumsum(dim).assign_coords(array.coords)
    return total.where(array.notnull().cumsum(dim) > 0).astype(array.dtype)


LINES: dict[Callable[[Sea], Any], Callable[[Sea], Any]] = {
    anomaly_total: xarray_anomaly_total,
    heat_content: xarray_heat_content,
    heating_weeks: xarray_heating_weeks,
    heat_wave: xarray_heat_wave,
    year_to_date: lambda sea: sea.sst.groupby("time.year").map(running),
    interpolated: interpolated,
    soft: xarray_soft,
    fronts: xarray_fronts,
}


def sea_of(sst: xr.DataArray, temp: xr.DataArray, **options: Any) -> Sea:
    days = sst.groupby("time.dayofyear")
    dz = temp["depth"].differentiate("depth") * temp["depth"].diff("depth").reindex_like(temp)
    mmm = sst.groupby("time.month").mean().max("month")
    p90 = days.mean() + 0.8 * days.std()
    return Sea(sst, mmm, p90, temp, dz.fillna(1).astype(np.float32), **options)


def generated() -> Sea:
    """Ten years of days, with land, warm spells, and gaps both short and long."""
    random = np.random.default_rng(7)
    coords: dict[str, Any] = {
        "time": pd.date_range("2001-01-01", "2010-12-31"),
        "lat": np.linspace(39, -39, 14),
        "lon": np.arange(20) * 18.0,
    }
    day, y, x = np.ogrid[:3652, :14, :20]
    cells = 290 + 3 * np.sin(day / 58.13 + y) + 2 * np.sin(day / 170 + x) + np.cos(x * y / 9)
    cells += random.normal(0, 0.3, cells.shape)
    for length, share in [(1, 0.05), (4, 0.005), (12, 0.002)]:
        starts = random.random(cells.shape) < share
        cells[np.any([np.roll(starts, k, 0) for k in range(length)], 0)] = N
    cells[:, np.hypot(y - 6, x - 3)[0] < 3.5] = N
    sst = xr.DataArray(cells.astype(np.float32), coords, attrs={"units": "K"})
    depth = xr.DataArray(np.arange(12.0) ** 2, coords={"depth": np.arange(12.0) ** 2})
    temp = (sst[:400] - depth / 10).where(depth < 30 + sst.lon / 3).astype(np.float32)
    return sea_of(sst, temp.transpose("time", "depth", ...))


def real(folder: Path) -> Sea:
    """OSTIA's months and an Arctic model. OSTIA has no gaps, so clouds are added."""
    ostia = xr.load_dataset(folder / "ostia_monthly.nc")["surface_temperature"]
    sst = ostia.rename(latitude="lat", longitude="lon")
    sst = sst.where(np.random.default_rng(7).random(sst.shape) > 0.2)
    temp = xr.load_dataset(folder / "Arctic20_1to5Feb_2016.nc")["temperature"]
    sea = sea_of(sst, temp, window=3, gap="70D")
    sea.mmm = sst.mean("time")
    return sea


@pytest.fixture(
    scope="module",
    params=["generated", pytest.param("real", marks=pytest.mark.needs("sample_data"))],
)
def seas(request: pytest.FixtureRequest, client: halocline.Client) -> tuple[Sea, Sea]:
    """The same inputs twice. A generated chunk fills a brick, so every axis has several."""
    if request.param == "real":
        sea = real(request.getfixturevalue("sample_data"))
        chunks = [(12, 9, 100), (18, 200), (5, 7, 432), (2, 5, 30, 40)]
    else:
        sea = generated()
        chunks = [(400, 6, 6), (9, 7), (300, 5, 8), (80, 5, 6, 6)]
    inputs = zip((sea.sst, sea.mmm, sea.p90, sea.temp), chunks, strict=True)
    sst, mmm, p90, temp = (client.put(fresh(), it, chunks=grid) for it, grid in inputs)
    return sea, Sea(sst, mmm, p90, temp, sea.dz, sea.window, sea.gap)


@pytest.mark.parametrize("line", LINES)
def test_a_line_matches_xarray(seas: tuple[Sea, Sea], line: Callable[[Sea], Any]) -> None:
    local, stored = seas
    job = line(stored).submit(fresh())
    found, expected = job.result().to_xarray().load(), LINES[line](local)
    assert found.dtype == expected.dtype
    xr.testing.assert_allclose(found, expected, rtol=1e-6, atol=1e-6)
    assert job.stats["bricks_total"] >= 20

    source = local.temp if line is heat_content else local.sst
    land = source.isnull().all("time")
    assert 0.1 < land.mean() < 0.5
    if line in (heating_weeks, heat_wave):
        assert (found.fillna(0) == 0).all("time").where(land, True).all()
        assert 0.01 < (found > 0).mean() < 0.6
        assert found.max() > (2 if line is heat_wave else 1)
    else:
        assert found.isnull().all("time").where(land, True).all()
        assert found.notnull().mean() > 0.3
        assert len(np.unique(found)) > 10_000
    if line in (interpolated, soft):
        assert source.count() < found.count() < (~land).sum() * source.sizes["time"]


@pytest.mark.parametrize("line", [anomaly_total, heat_content, heating_weeks, heat_wave, fronts])
def test_a_chain_has_the_bits_of_its_steps_run_one_by_one(
    seas: tuple[Sea, Sea], line: Callable[[Sea], Any]
) -> None:
    _, stored = seas
    one_by_one = line(replace(stored, then=run))
    assert_same_bytes(run(line(stored)).read().tobytes(), run(one_by_one).read().tobytes())


def test_land_can_be_kept_missing(seas: tuple[Sea, Sea]) -> None:
    local, stored = seas
    for line in (heating_weeks, heat_wave):
        found = run(line(stored).where(stored.sst.count("time") > 0)).to_xarray()
        xr.testing.assert_allclose(found, LINES[line](local).where(local.sst.count("time") > 0))


@pytest.mark.parametrize("fold", ["mean", "max", "std"])
def test_a_climatology_has_the_same_bits_if_its_columns_move(
    client: halocline.Client, fold: str
) -> None:
    """Four years are too few for a column to be dealt to one shard. One cell is left in place."""
    random = np.random.default_rng(1)
    cells = random.normal(size=(1500, 13, 37)) * 10.0 ** random.integers(-8, 8, (1500, 13, 37))
    cells[random.random(cells.shape) < 0.3] = np.nan
    data = xr.DataArray(cells, {"time": pd.date_range("2001", periods=1500)}, ["time", "y", "x"])
    box, cell = {"time": slice(23, None), "x": slice(3, None)}, {"y": slice(5, 6), "x": slice(7, 8)}
    stored = client.put(fresh(), data, chunks={"time": 3, "x": 20}).isel(box)
    moved, unmoved, due = (
        getattr(array.groupby("time.dayofyear"), fold)("time")
        for array in (stored, stored.isel(cell), data.isel(box))
    )
    assert [len(plan.explain().stages) for plan in (moved, unmoved)] == [2, 1]
    found = moved.compute()
    xr.testing.assert_allclose(found, due, rtol=1e-9)
    xr.testing.assert_equal(found.isel(cell), unmoved.compute())
