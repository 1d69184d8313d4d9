"""After an append, a saved plan gives what making it again would, or is refused."""

import datetime
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from support import fresh

DAY = np.timedelta64(1, "D")
COORDS = {"time": pd.date_range("2019-01", periods=26, freq="MS"), "lat": [0, 12.0], "lon": [1, 24]}
SEA = xr.DataArray(np.arange(104.0).reshape(26, 2, 2), COORDS)

Recipe = Callable[[Any, Any], Any]
Rerun = Callable[[Recipe], str]


@pytest.fixture
def rerun(cluster: Cluster, client: halocline.Client, tmp_path: Path) -> Rerun:
    """Saves a plan of an array and its times, appends, and gives the refusal if there is one."""

    def rerun(recipe: Recipe) -> str:
        sst, output, path = client.put(fresh(), SEA[:24]), fresh(), tmp_path / "plan.json"
        (plan := recipe(sst, sst.time)).save(path)
        cluster.run("run", path, output)
        xr.testing.assert_equal(client[output].compute(), plan.compute())
        sst = client.put(sst.name, SEA[24:], append_dim="time")
        if (done := cluster.run("run", path, output, check=False)).returncode:
            return done.stderr
        xr.testing.assert_equal(client[output].compute(), recipe(sst, sst.time).compute())
        return ""

    return rerun


def monthly(x: Any) -> Any:
    return x.groupby("time.month").mean()


def last_months(x: Any, count: int) -> Any:
    return x.tail(time=count) + 0


def since_spring(x: Any) -> Any:
    start = pd.Timestamp("20200301")
    return x.sel(time=slice(start, None)) + 0


def by_days(x: Any) -> Any:
    return x.weighted(x.time.dt.days_in_month).mean("time")


@pytest.mark.filterwarnings("ignore:.*saved plan")
@pytest.mark.parametrize(
    "recipe",
    [
        lambda x, t: x * ((t - t[0]) / DAY),
        lambda x, t: x.sum("time") / ((t[-1] - t[0]) / DAY),
        lambda x, t: x.sel(time="2019") * ((t[-1] - t) / DAY).sel(time="2019"),
        lambda x, t: x.sum("time") / t.dt.days_in_month.sum(),
        lambda x, t: by_days(x.tail(time=3)),
        lambda x, t: x.tail(time=3) * t.dt.days_in_month[-3:].variable,
        lambda x, t: x - t[-1].dt.year,
        lambda x, t: x - t.max().dt.year,
        lambda x, t: x - x.lat * t[-1].dt.year,
        lambda x, t: x - int(t[-1].dt.year),
        lambda x, t: x - t.to_index()[-1].month,
        lambda x, t: x - t.to_index()[-1].day,
        lambda x, t: x.sum("time") / len(t),
        lambda x, t: halocline.where(x > 5, t[-1].dt.year, 0),
        lambda x, t: x.where(t[-1].dt.month == 12),
        lambda x, t: x.sel(time=t[-1]) + 0,
        lambda x, t: x.sel(time=slice(t.values[-1] - 70 * DAY, None)).mean("time"),
        lambda x, t: x.sel(time=str(t.values[-1])[:7]).mean("time"),
        lambda x, t: x.isel(time=t.size - 1) + 0,
        lambda x, t: monthly(x).sel(month=t[-1].dt.month),
        lambda x, t: monthly(x).sel(month=t[-1].dt.month.item()),
        lambda x, t: x - x.resample(time="YS").max().compute().time[-1].dt.year.rename("y"),
        lambda x, t: x.max("time").assign_coords(year=t[-1].dt.year),
        lambda x, t: x.max("time").assign_attrs(until=str(t.values[-1])),
    ],
)
def test_a_value_of_its_day_is_refused_later(rerun: Rerun, recipe: Recipe) -> None:
    assert "make the plan again" in rerun(recipe)


@pytest.mark.filterwarnings("error:.*saved plan")
@pytest.mark.parametrize(
    "recipe",
    [
        lambda x, t: (x * 12 + 1 - 2020) / 24.0,
        lambda x, t: x * np.float32(12) * (np.pi / 180) * xr.DataArray(24.0),
        lambda x, t: x.weighted(np.cos(np.deg2rad(x.lat))).mean(["lat", "lon"]),
        lambda x, t: x.where((x.lat > 5) & (x.lon < 9)) / x.lat.sum(),
        lambda x, t: x.sel(lat=float(x.lat[-1]), lon=x.lon[-1]).std("time"),
        lambda x, t: x.sel(time=slice("2020-03", "2020-12")).mean("time"),
        lambda x, t: x.sel(time=np.datetime64("2020-03")) + 1,
        lambda x, t: x.sel(time=slice(datetime.datetime(2020, 3, 1), None)) + 1,
        lambda x, t: x.isel(time=-1, drop=True) - x.tail(time=12).mean("time") - x[0],
        lambda x, t: x.tail(time=3) * xr.DataArray([1, 2, 1], dims="time"),
        lambda x, t: x.groupby(t.dt.month) - monthly(x),
        lambda x, t: monthly(x).sel(month=12),
        lambda x, t: x - by_days(x.sel(time="2019")),
        lambda x, t: x.sum("lat") / x.sizes["lat"] * 24,
        lambda x, t: np.clip(x, 0, 1),
        lambda x, t: last_months(x, 12),
        lambda x, t: since_spring(x),
        lambda x, t: x.assign_attrs(epsg=str(4326), made=str(datetime.date(2021, 1, 5))),
        lambda x, t: x.where(x.isel(time=0).compute() > 1),
    ],
)
def test_what_the_user_wrote_runs_on(rerun: Rerun, recipe: Recipe) -> None:
    assert rerun(recipe) == ""


def test_only_the_times_that_were_read_must_stay(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    sst = client.put(fresh(), SEA[:24])
    (sst - by_days(sst.sel(time="2019"))).save(tmp_path / "plan.json")
    client.put(sst.name, SEA[24:], append_dim="time")
    cluster.run("run", tmp_path / "plan.json", output := fresh())
    xr.testing.assert_allclose(client[output].compute(), SEA - by_days(SEA.sel(time="2019")))


def test_a_value_of_another_arrays_day_is_refused_later(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    sst, usual = client.put(fresh(), SEA[:24]), client.put(fresh(), monthly(SEA))
    (usual.sel(month=sst.to_xarray().time[-1].dt.month) + 0).save(path := tmp_path / "plan.json")
    cluster.run("run", path, fresh())
    client.put(sst.name, SEA[24:], append_dim="time")
    assert "make the plan again" in cluster.run("run", path, fresh(), check=False).stderr


def test_a_value_that_only_resembles_the_last_date_is_named(
    client: halocline.Client, tmp_path: Path
) -> None:
    sst = client.put(fresh(), SEA)
    with pytest.warns(UserWarning, match="2021 seems to be taken from"):
        (sst - int(sst.time[-1].dt.year)).save(tmp_path / "plan.json")


@pytest.mark.filterwarnings("ignore:.*saved plan")
@pytest.mark.parametrize(
    "recipe",
    [
        lambda x: monthly(x).sel(month=x.isel(time=-1).compute().time.dt.month),
        lambda x: x.sum("time") / x.sizes["time"],
        lambda x: x.isel(time=len(x) - 1),
    ],
)
def test_a_value_of_a_result_or_a_shape_is_refused_later(
    cluster: Cluster, client: halocline.Client, tmp_path: Path, recipe: Callable[[Any], Any]
) -> None:
    sst, path = client.put(fresh(), SEA[:24]), tmp_path / "plan.json"
    recipe(sst).save(path)
    client.put(sst.name, SEA[24:], append_dim="time")
    assert "make the plan again" in cluster.run("run", path, fresh(), check=False).stderr
