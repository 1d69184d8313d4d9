"""The page of recipes, and the guide's simpler ones, give what xarray and NumPy do."""

import re
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from manual import DOCS, example, python_of
from needs import NEWEST

PAGE = (DOCS / "recipes.md").read_text()
MEANS = example(5, "global_mean =") + example(5, "nino =")
FROM_THE_GUIDE = MEANS + example(4, "atlantic =") + example(5, "fit =") + example(6, "finer =")


def ocean() -> dict[str, Any]:
    random = np.random.default_rng(3)
    axes = {"time": xr.date_range("2000", "2003-12-31"), "depth": [0.0, 10, 30, 70, 150]}
    grid = xr.Dataset(coords=axes | {"lat": np.arange(-55.0, 60, 10), "lon": np.arange(12.0) * 30})
    is_sea = xr.DataArray(random.random((12, 12)) > 0.1, dims=("lat", "lon"))

    def noise(*dims: str, every: int = 1) -> Any:
        coords = {dim: grid[dim][:: every if dim == "time" else 1] for dim in (*dims, "lat", "lon")}
        return xr.DataArray(random.random(list(map(len, coords.values()))), coords).where(is_sea)

    deep = {name: noise("time", "depth", every=100) for name in ("temp", "salt", "u", "v")}
    deep |= {"temp": deep["temp"] + 25 - grid.depth / 8, "salt": deep["salt"] / 99 + 35}
    maps = {"area": noise().fillna(1), "basin": noise() * 5 // 1, "geolat": noise() * 9 + grid.lat}
    deep["temp"] = deep["temp"].where(grid.depth <= 30 + grid.lon)
    daily = {name: noise("time") * scale for name, scale in {"sst": 4, "ice": 1, "flux": 1}.items()}
    daily["ice"] = sea_ice(daily["ice"])
    # One column is mixed to the floor, and one cell is never warmer than usual.
    deep["temp"][..., 4, 4], deep["salt"][..., 4, 4], daily["sst"][:, 4, 4] = 20, 35, 2
    return {name: with_gaps(it, random) for name, it in (daily | deep).items()} | maps


def sea_ice(noise: Any) -> Any:
    """By longitude: open water, ice all year, three days of ice, ice at each end, and seasons."""
    seasons = [(0, 0), (0, 367), (100, 103), (0, 90), (250, 367)]
    seasons += [(60 + 9 * it, 300 - 7 * it) for it in range(7)]
    start, end = (xr.DataArray(list(it), dims="lon") for it in zip(*seasons, strict=True))
    day = noise.time.dt.dayofyear
    return noise * 0.1 + 0.8 * ((start <= day) & (day < end))


def with_gaps(array: Any, random: np.random.Generator) -> Any:
    """Less some single cells, one whole step, and in every third column one February or all."""
    is_lost = random.random(array.shape) < (0.03 if "depth" in array.dims else 0.002)
    is_lost[3] = True
    month, year = array.time.dt.month, array.time.dt.year
    is_dark = (month == 2) & ((array.lon == 0) | (year == 2001) & (array.lon % 90 == 0))
    return array.where(~is_lost).where(~is_dark)


def write_weights(path: Path) -> None:
    """Those of a mean over blocks of two cells by two."""
    lat, lon = np.divmod(np.arange(144), 12)
    lists = {"row": lat // 2 * 6 + lon // 2 + 1, "col": np.arange(1, 145), "S": np.full(144, 0.25)}
    xr.Dataset({name: ("n_s", it) for name, it in lists.items()}).to_netcdf(path)


def as_typed(data: dict[str, Any]) -> dict[str, Any]:
    """The results of the page's first sections, which xarray runs as they are."""
    names = data | {"np": np, "xr": xr, "halocline": xr}
    first = MEANS + python_of(PAGE[PAGE.index("## Seasons\n") : PAGE.index("## Spells")])
    # Halocline's sums keep land missing.
    code = re.sub(r"\.sum\(([^()]*)\)", r".sum(\1, min_count=1)", first).replace("(, ", "(")
    exec(code, names)
    results = (
        "global_mean hovmoller variability nino heat_content drift fluxes.u fluxes.temp vorticity"
    )
    return {name: eval(name, names) for name in results.split()}


def longest_run(flags: Any) -> int:
    return max(map(len, "".join(" x"[int(it)] for it in flags).split()), default=0)


def ice_dates(cover: Any) -> tuple[float, float]:
    """The days of advance and of retreat."""
    (seen,) = np.nonzero(~np.isnan(cover))
    days = range(seen[0], seen[-1] + 1) if seen.size else ()
    flags = "".join(" x"[int(np.interp(day, seen, cover[seen]) > 0.15)] for day in days)
    if "xxxxx" not in flags:
        return np.nan, np.nan
    advance, retreat = seen[0] + flags.index("xxxxx"), seen[0] + flags.rindex("x") + 1
    return np.nan if flags.startswith("xxxxx") else advance, np.nan if flags[-1] == "x" else retreat


def mixed_depth(excess: Any, depth: Any) -> float:
    excess, depth = excess[~np.isnan(excess)], depth[~np.isnan(excess)]
    (below,) = np.nonzero(excess >= 0.03)
    around = slice(below[0] - 1, below[0] + 1) if below.size else None
    return float(np.interp(0.03, excess[around], depth[around])) if around else np.nan


def at_floor(column: Any) -> Any:
    """The series of the deepest level that ever has a value."""
    (levels,) = np.nonzero(~np.isnan(column).all(axis=0))
    return column[:, levels[-1] if levels.size else 0]


def in_bin(key: Any, edges: Any) -> Any:
    return ((edges[:-1] <= key) & (key < edges[1:])).where(key.notnull())


def by_bin(key: Any, edges: Any, weights: Any, dims: list[str]) -> Any:
    return weights.where((edges[:-1] <= key) & (key < edges[1:])).sum(dims)


def expected(data: dict[str, Any], page: dict[str, Any]) -> dict[str, Any]:
    """Each result by another method. `page` has the small values that the page defines."""
    sst, temp, salt, u, v, area = (data[it] for it in ("sst", "temp", "salt", "u", "v", "area"))
    gsw, dz, layers, maps = page["gsw"], page["dz"], page["layers"], ["lat", "lon"]

    def pooled(window: int, method: str) -> Any:
        days = sst.rolling(time=window, center=True).construct("w").groupby("time.dayofyear")
        return days.quantile(0.9, ["time", "w"], method=method)

    def interp(dim: str, new: Any, old: Any, values: Any) -> Any:
        cores = [[], [dim], [dim]]
        return xr.apply_ufunc(np.interp, new, old, values, input_core_dims=cores, vectorize=True)

    fit, sigma = sst.polyfit("time", 1).polyfit_coefficients, gsw.sigma0(salt, temp)
    months = sst.resample(time="MS").mean().groupby("time.month")
    heat, sea = (by_bin(data["geolat"], page["bands"], it * area, maps) for it in (sst, sst > -1))
    by_line = partial(xr.apply_ufunc, vectorize=True)
    cover = data["ice"].sel(time="2001")
    advance, retreat = by_line(
        ice_dates, cover, input_core_dims=[["time"]], output_core_dims=[[], []]
    )
    monthly = sst.resample(time="MS").mean()
    by_season = monthly.groupby("time.season")
    dy, dx = 1_111_949.27, 3_335_847.8 * np.cos(np.deg2rad(v.lat))
    northward = v.mean("time") * dx * dz / 1e6
    is_gap = sigma.isnull() & temp.notnull().any("time")
    south = data["ice"].groupby("time.month").mean().where(sst.lat < 0)
    eddies = (u - u.mean("time")) ** 2 + (v - v.mean("time")) ** 2
    centred = eddies.mean("time").rolling(lat=2, lon=2).mean()[..., 1:, 1:]
    specvol = gsw.specvol_anom_standard(salt, temp, temp.depth)
    finer = interp("lon", page["finer"].lon.rename(lon="x"), sst.lon, sst[:2])
    finer = interp("lat", page["finer"].lat.rename(lat="y"), sst.lat, finer)
    warm = sst.groupby("time.dayofyear") > pooled(5, "median_unbiased")
    threshold = pooled(11, "linear")
    years = (sst.groupby("time.dayofyear") > threshold).resample(time="YS")
    spell = partial(xr.apply_ufunc, longest_run, input_core_dims=[["time"]], vectorize=True)
    has_data = sst.resample(time="YS").count() > 0
    hot_spot = sst - months.mean().max("month")
    return {
        "seasons": by_season.map(lambda it: it.weighted(it.time.dt.days_in_month).mean("time")),
        "ice_area": south.weighted(area).sum(maps),
        "barotropic": -(u.mean("time") * dz).sum("depth").cumsum("lat") * dy / 1e6,
        "meridional": northward.sum("lon").cumsum("depth"),
        "bottom": by_line(
            at_floor, temp, input_core_dims=[["time", "depth"]], output_core_dims=[["time"]]
        ),
        "threshold": threshold,
        "longest": years.map(spell).where(has_data),
        "dhw": hot_spot.where(~(hot_spot < 1), 0).rolling(time=84).sum() / 7,
        "absolute": gsw.SA_from_SP(gsw.SP_from_SR(salt), temp.depth, temp.lon, temp.lat),
        "regridded": sst.coarsen(lat=2, lon=2).mean(),
        "tx90p": warm.resample(time="YS").sum().where(has_data),
        "per_decade": fit.sel(degree=1) * 3652.5 * 86400e9,
        "detrended": sst - xr.polyval(sst.time, fit),
        "by_month": months.map(lambda it: it.polyfit("time", 1).polyfit_coefficients),
        "by_basin": sst.groupby(data["basin"].rename("basin")).mean(),
        "zonal_mean": heat / sea,
        "by_date": sst.groupby(["time.month", "time.day"]).mean(),
        "mixed_layer": by_line(
            mixed_depth, sigma - sigma[:, 0], temp.depth, input_core_dims=[["depth"]] * 2
        ).expand_dims("level"),
        "census": (in_bin(temp, page["t"]) * in_bin(salt, page["s"]))
        .mean("time")
        .weighted(area * dz)
        .sum(["depth", *maps]),
        "overturning": ((in_bin(sigma, layers) * v).mean("time") * dx * dz / 1e6)
        .sum(["depth", "lon"])
        .cumsum("sigma"),
        "into_class": by_bin(sigma[:, 0], layers, data["flux"] * area, maps).where(
            lambda it: it > 0
        ),
        "steric": (specvol * dz * 1e4 / 9.81).sum("depth", min_count=1).where(~is_gap.any("depth")),
        "advance": advance,
        "retreat": retreat,
        "finer[:2]": finer.rename(y="lat", x="lon"),
        "coarser": sst.coarsen(lat=3, lon=2).mean(),
        "eke": (centred * dz / 2).sum("depth", min_count=1),
        "across": northward.isel(page["path"]).sum("depth", min_count=1).cumulative("along").sum(),
        "atlantic": sst.sel(lon=[300, 330, 0, 30]),
    }


@NEWEST
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_the_recipes(own_cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "lab").symlink_to(own_cluster.dir)
    monkeypatch.chdir(tmp_path)
    data, page = ocean(), dict[str, Any]()
    with halocline.connect("lab") as client:
        for name, array in data.items():
            client.put(name, array)
    write_weights(tmp_path / "weights.nc")
    exec(python_of(PAGE) + FROM_THE_GUIDE, page)
    for name, due in (as_typed(data) | expected(data, page)).items():
        found = eval(name, page).compute().transpose(*due.dims)
        assert due.std() > 0, name
        np.testing.assert_allclose(found, due, 1e-7, 1e-11 * float(abs(due).median()), err_msg=name)
