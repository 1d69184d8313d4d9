"""The page of recipes runs, and gives what xarray and NumPy do."""

import re
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from needs import NEWEST

PAGE = (Path(__file__).parents[2] / "docs" / "recipes.md").read_text()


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
    return daily | deep | maps


def write_weights(path: Path) -> None:
    """Those of a mean over blocks of two cells by two."""
    lat, lon = np.divmod(np.arange(144), 12)
    lists = {"row": lat // 2 * 6 + lon // 2 + 1, "col": np.arange(1, 145), "S": np.full(144, 0.25)}
    xr.Dataset({name: ("n_s", it) for name, it in lists.items()}).to_netcdf(path)


def as_typed(data: dict[str, Any]) -> dict[str, Any]:
    """The results of the page's first sections, which xarray runs as they are."""
    names = data | {"np": np, "xr": xr, "halocline": xr}
    first = PAGE[PAGE.index("## Means") : PAGE.index("## Percentiles")]
    # Halocline's sums keep land missing.
    code = re.sub(r"\.sum\(([^()]*)\)", r".sum(\1, min_count=1)", code_of(first)).replace(
        "(, ", "("
    )
    exec(code, names)
    results = (
        "global_mean hovmoller variability nino seasons ice_area heat_content drift barotropic "
        "meridional bottom fluxes.u fluxes.temp vorticity"
    )
    return {name: eval(name, names) for name in results.split()}


def code_of(text: str) -> str:
    return "".join(re.findall(r"```python\n(.*?)```", text, re.DOTALL))


def longest_run(flags: Any) -> int:
    return max(map(len, "".join(" x"[int(it)] for it in flags).split()), default=0)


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
    covered = data["ice"].sel(time="2001") > 0.15
    eddies = (u - u.mean("time")) ** 2 + (v - v.mean("time")) ** 2
    centred = eddies.rolling(lat=2, lon=2).mean()[..., 1:, 1:]
    specvol = gsw.specvol_anom_standard(salt, temp, temp.depth)
    finer = interp("lon", page["finer"].lon.rename(lon="x"), sst.lon, sst[:2])
    finer = interp("lat", page["finer"].lat.rename(lat="y"), sst.lat, finer)
    warm = sst.groupby("time.dayofyear") > pooled(5, "median_unbiased")
    threshold = pooled(11, "linear")
    years = (sst.groupby("time.dayofyear") > threshold).resample(time="YS")
    spell = partial(xr.apply_ufunc, longest_run, input_core_dims=[["time"]], vectorize=True)
    hot_spot = sst - months.mean().max("month")
    return {
        "threshold": threshold,
        "longest": years.map(spell),
        "dhw": hot_spot.where(~(hot_spot < 1), 0).rolling(time=84).sum() / 7,
        "absolute": gsw.SA_from_SP(gsw.SP_from_SR(salt), temp.depth, temp.lon, temp.lat),
        "regridded": sst.coarsen(lat=2, lon=2).mean(),
        "tx90p": warm.resample(time="YS").sum(),
        "per_decade": fit.sel(degree=1) * 3652.5 * 86400e9,
        "detrended": sst - xr.polyval(sst.time, fit),
        "by_month": months.map(lambda it: it.polyfit("time", 1).polyfit_coefficients),
        "by_basin": sst.groupby(data["basin"].rename("basin")).mean(),
        "zonal_mean": heat / sea,
        "by_date": sst.groupby(["time.month", "time.day"]).mean(),
        "mixed_layer": interp(
            "depth", 0.03, (sigma - sigma[:, 0])[:, :3], temp.depth[:3]
        ).expand_dims("level"),
        "census": by_bin(temp, page["t"], by_bin(salt, page["s"], area * dz, []), temp.dims),
        "overturning": by_bin(sigma, layers, v * dz, ["depth", "lon"]).cumsum("sigma").mean("time"),
        "into_class": by_bin(sigma[:, 0], layers, data["flux"], maps).where(lambda it: it > 0),
        "steric": (specvol * dz * 1e4 / 9.81).sum("depth", min_count=1),
        "advance": (covered.rolling(time=5).sum() == 5).argmax("time") - 4,
        "retreat": 365 - covered[::-1].argmax("time"),
        "finer[:2]": finer.rename(y="lat", x="lon"),
        "coarser": sst.coarsen(lat=2, lon=3).mean(),
        "eke": (centred * dz / 2).sum("depth", min_count=1).mean("time"),
        "across": (v.isel(page["path"]) * dz).sum("depth", min_count=1).cumulative("along").sum(),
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
    exec(code_of(PAGE), page)
    for name, due in (as_typed(data) | expected(data, page)).items():
        found = eval(name, page).compute().transpose(*due.dims)
        assert due.std() > 0, name
        np.testing.assert_allclose(found, due, 1e-7, 1e-11 * float(abs(due).median()), err_msg=name)
