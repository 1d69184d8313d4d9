"""Files whose dates are not where CF would have them are joined, and each step is stored once."""

from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from importing import Importer
from support import fresh

DAYS = xr.date_range("2020-01-01", periods=6).values


@pytest.fixture
def site(cluster: Cluster, client: halocline.Client, tmp_path: Path) -> Importer:
    return Importer(cluster, client, tmp_path)


def saved(site: Importer, data: xr.Dataset | xr.DataArray) -> Path:
    data.to_netcdf(path := site.path(".nc"))
    return path


@pytest.mark.parametrize("layout", [None, "%Y%m%d%H", "%Y%m%d%H%M", "%Y%m%d%H%M%S"])
@pytest.mark.parametrize("dims", [("profile", "level"), ("level", "profile")])
def test_dates_that_are_not_listed_as_a_coordinate_are_the_key(
    site: Importer, dims: tuple[str, str], layout: str | None
) -> None:
    def night(day: int) -> Path:
        dates = xr.DataArray(DAYS[[day]], dims="profile")
        clock = dates.dt.strftime(layout) if layout else dates
        return saved(site, xr.Dataset({"salt": (dims, [[day]]), "JULD": clock}))

    for day in (1, 0):
        night(day)
    name = site.load(site.folder / "*.nc", "--variable=salt").name
    append = ["--variable=salt", "--append-dim=profile"]
    site.cluster.run("import", night(2), name, *append)
    for day in (0, 2):
        assert "already has JULD" in site.refusal(night(day), *append, name=name)
    assert site.client[name].read().ravel().tolist() == [0, 1, 2]


@pytest.mark.parametrize("clock", ["own", "scalar", "unlisted"])
def test_a_stations_other_dates_may_change(site: Importer, clock: str) -> None:
    def night(day: int) -> Path:
        others = {"serviced": ("station", [f"2019-05-1{day}"]), "heard": ("station", DAYS[[day]])}
        data = xr.Dataset({"rain": (("station", "time"), [[day]]), **others}, {"time": DAYS[[day]]})
        if clock == "unlisted":
            data = data.drop_vars("time").assign(taken=("time", DAYS[[day]]))
        return saved(site, data.isel(time=0) if clock == "scalar" else data)

    for day in (1, 0):
        night(day)
    name = site.load(site.folder / "*.nc", "--variable=rain").name
    site.cluster.run("import", night(2), name, "--variable=rain", "--append-dim=time")
    assert site.client[name].read().ravel().tolist() == [0, 1, 2]


def run(day: int) -> xr.DataArray:
    """One run of a forecast, as cfgrib gives it."""
    steps = np.array([0, 24, 48], "m8[h]").astype("m8[ns]")
    coords = {"time": DAYS[day], "step": steps, "valid_time": ("step", DAYS[day] + steps)}
    return xr.DataArray(np.arange(3.0) + 10 * day, coords, "step", "wind")


@pytest.mark.parametrize("start", ["series", "put"])
def test_the_runs_of_a_forecast_keep_their_valid_times(site: Importer, start: str) -> None:
    if start == "series":
        for day in (1, 0):
            saved(site, run(day))
        name = site.load(site.folder / "*.nc", "--concat-dim=time").name
    else:
        site.client.put(name := fresh(), run(0).expand_dims("time"))
        site.cluster.run("import", saved(site, run(0)), name, "--concat-dim=time", "--region=auto")
        site.client.put(name, run(1), append_dim="time")
    site.cluster.run("import", night := saved(site, run(2)), name, "--append-dim=time")
    site.client.put(name, run(3) * 0, append_dim="time")
    site.client.put(name, run(3), region="auto")
    assert "already has time" in site.refusal(night, "--append-dim=time", name=name)
    with pytest.raises(halocline.Invalid, match='"valid_time" has other values'):
        site.client.put(name, run(3).assign_coords(time=DAYS[2]), region="auto")
    due = xr.concat([run(day) for day in range(4)], "time", coords=["valid_time"])
    xr.testing.assert_equal(site.client[name].to_xarray(), due)
