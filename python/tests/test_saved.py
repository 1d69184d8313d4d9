"""After a change to its array, a saved plan gives what making it again would, or is refused."""

import datetime
import json
import pickle
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from manual import example
from support import N, fresh, run

DAY = np.timedelta64(1, "D")
COORDS = {"time": pd.date_range("2019-01", periods=26, freq="MS"), "lat": [0, 12.0], "lon": [1, 24]}
SEA = xr.DataArray(np.arange(104.0).reshape(26, 2, 2), COORDS, attrs={"units": "K"})
SEA = SEA.assign_coords(orbit=("time", np.arange(26) * 3))
PAST, NIGHT = SEA[:24], SEA[24:]

Recipe = Callable[[Any], Any]


@dataclass(frozen=True)
class Cron:
    """Runs the plan at `path`."""

    cluster: Cluster
    client: halocline.Client
    path: Path

    def check(self, plan: halocline.Plan) -> None:
        """The run must give what this plan does."""
        self.cluster.run("run", self.path, output := fresh())
        found, due = (it.compute().rename(None) for it in (self.client[output], run(plan)))
        del found.attrs["history"], due.attrs["history"]
        xr.testing.assert_identical(found, due)
        assert found.dtype == due.dtype

    def refusal(self) -> str:
        done = self.cluster.run("run", self.path, output := fresh(), check=False)
        assert done.returncode
        assert output not in self.client
        return done.stderr


@pytest.fixture
def cron(cluster: Cluster, client: halocline.Client, tmp_path: Path) -> Cron:
    return Cron(cluster, client, tmp_path / "plan.json")


@pytest.fixture
def name(client: halocline.Client) -> str:
    return client.put(fresh(), PAST).name


@pytest.fixture(scope="module")
def latest(client: halocline.Client) -> halocline.Latest:
    return client.latest(client.put(fresh(), PAST).name)


def monthly(x: Any) -> Any:
    return x.groupby("time.month").mean()


@pytest.mark.parametrize(
    "recipe",
    [
        lambda x: x,
        lambda x: x.isel(time=slice(-7, None)).mean(),
        lambda x: x.sum("time") / (x.count("time") - 1),
        lambda x: (x - x.mean("time")) / x.max(),
        lambda x: x.isel(time=-1, drop=True) - x.tail(time=12).mean("time") - x[0],
        lambda x: x[-2:, ..., 0] + x.head().sum() + x.loc["2020":].max(),
        lambda x: x.tail(time=1).squeeze("time"),
        lambda x: x.sel(time=slice(datetime.datetime(2020, 3, 1), None)) + 1,
        lambda x: x.sel(time="2100-01-01", method="nearest"),
        lambda x: x.sel(lat=float(x.lat[-1]), lon=x.lon[-1]).std("time", ddof=1),
        lambda x: x.weighted(np.cos(np.deg2rad(x.lat))).mean(["lat", "lon"]),
        lambda x: x.weighted(x.notnull().cumsum("time")).var("time"),
        lambda x: halocline.where(x > 5, x.lat, 0) / x.lat.size,
        lambda x: x.tail(time=3) * xr.DataArray([1, 2, 1], dims="time"),
        lambda x: x.groupby("time.month") - monthly(x),
        lambda x: x.tail(time=1).groupby("time.month") - monthly(x.sel(time="2019")),
        lambda x: x.groupby("time.year").cumsum(),
        lambda x: x.groupby("time.year").sum(..., skipna=False),
        lambda x: x.groupby(["time.month", "time.day"]).mean(),
        lambda x: x.groupby(["time.season", "lat"]).max(),
        lambda x: halocline.Dataset({"sea": x}).map(lambda it: it.mean("lon"))["sea"],
        lambda x: x.resample(time="YS").std(),
        lambda x: x.tail(time=3).integrate("time", "D"),
        lambda x: x.tail(time=3).cumulative_integrate("time", "D"),
        lambda x: x.where(x != 96).interpolate_na("time").differentiate("time", keep_attrs=True),
        lambda x: x.rolling(time=3, lat=2).mean().shift(time=1).diff("time"),
        lambda x: x.cumulative("time").mean(),
        lambda x: x.assign_coords(lon=lambda it: it.lon - 180).drop_vars("z", errors="ignore"),
        lambda x: (x > 5).assign_attrs(of=x.units),
    ],
)
def test_a_saved_plan_follows_an_append(cron: Cron, name: str, recipe: Recipe) -> None:
    recipe(cron.client.latest(name)).save(cron.path)
    cron.check(recipe(cron.client.put(name, NIGHT, append_dim="time")))


def test_a_plan_by_several_parts_of_dates_is_refused_once_it_has_other_groups(
    cron: Cron, name: str
) -> None:
    cron.client.latest(name).groupby(["time.year", "time.month"]).mean().save(cron.path)
    cron.client.put(name, NIGHT, append_dim="time")
    assert "year" in cron.refusal()


def test_the_manuals_recipe(cron: Cron, name: str) -> None:
    code = example(8, 'save("week.json")')
    code = code.replace('"sst', f'"{name}').replace("week.json", str(cron.path))
    code = code.replace('"2014"', '"2020"')
    exec(code, {"client": cron.client, "np": np})
    cron.client.put(name, NIGHT, append_dim="time")
    cron.cluster.run("run", cron.path, output := fresh())
    anomaly = SEA[-7:].groupby("time.month") - monthly(PAST)
    due = anomaly.weighted(np.cos(np.deg2rad(SEA.lat))).mean(["lat", "lon"])
    xr.testing.assert_allclose(cron.client[output].compute(), due)


def test_a_submitted_plan_follows_too(client: halocline.Client, name: str) -> None:
    plan = client[name][-1] - client.latest(name)[-1]
    assert run(plan).max().item() == 0
    client.put(name, NIGHT, append_dim="time")
    for same in (plan, pickle.loads(pickle.dumps(plan))):
        assert run(same).max().item() == -8


LENGTHS: list[Recipe] = [
    *(len, np.shape, np.size),
    lambda x: x.sizes,
    lambda x: x.nbytes,
    lambda x: x.chunks,
    lambda x: x.tail(time=1).grid_origin,
    lambda x: x.squeeze(),
    lambda x: x.drop_vars("time")["time"],
]
TIMES: list[Recipe] = [
    lambda x: x.time,
    lambda x: x["time.month"],
    lambda x: dict(x.coords),
    lambda x: x.orbit,
    lambda x: x[-1].time,
    lambda x: x[-1].orbit,
    lambda x: x.rename(time="t", orbit="a").rename(a="b").drop_vars("t").b,
    lambda x: x.groupby("time.year").max().year,
    lambda x: x.groupby("time.year").max().rename(year="y")[-1].y,
    lambda x: x.resample(time="YS").max().time,
    lambda x: x.assign_coords(time=lambda it: it.time - DAY),
]
VALUES: list[Recipe] = [
    np.asarray,
    lambda x: float(x.max()),
    lambda x: int(x.count()),
    lambda x: x.mean("time").compute(),
    lambda x: x.load(),
    lambda x: x.values,
    lambda x: x.read(),
    lambda x: x.plot,
    lambda x: x.to_xarray(),
    lambda x: x.to_zarr("never"),
    lambda x: x.sel(lat=x.min()),
    lambda x: x.assign_coords(most=x.max()),
    lambda x: halocline.Client(x._session).put(fresh(), x),
]
UNKNOWN = {"lengths": LENGTHS, "times": TIMES, "values": VALUES}


@pytest.mark.parametrize(("what", "read"), [(k, it) for k, some in UNKNOWN.items() for it in some])
def test_what_an_append_changes_cannot_be_read(latest: Any, what: str, read: Recipe) -> None:
    for plan in (latest, PAST.lat + latest, pickle.loads(pickle.dumps(latest))):
        with pytest.raises(halocline.Invalid, match=f"has no {what} until it runs"):
            read(plan)


def test_times_that_are_not_dates_cannot_be_read(client: halocline.Client) -> None:
    hours = xr.Variable("TIME", [366, 1096.485], {"units": "hour since 0000-01-01 00:00:00"})
    name = client.put(fresh(), xr.DataArray([1.0, 2], {"TIME": hours})).name
    with pytest.raises(halocline.Invalid, match="has no times until it runs"):
        client.latest(name)["TIME"]


def test_groups_are_named_and_not_copied(latest: halocline.Latest) -> None:
    with pytest.raises(halocline.Invalid, match=r'such as "time\.month"'):
        latest.groupby(PAST.time.dt.month)


def test_a_coordinate_brings_no_time_with_it(latest: halocline.Latest) -> None:
    xr.testing.assert_identical(latest.isel(time=-1).lat, PAST.lat)
    assert "2020" not in latest._repr_html_() + repr(latest) + repr(latest.coords)


def test_latest_takes_the_name_of_an_array(client: halocline.Client, name: str) -> None:
    with pytest.raises(halocline.NotFound):
        client.latest(fresh())
    with pytest.raises(halocline.Invalid, match="with no version"):
        client.latest(f"{name}@1")


MOVED = PAST.assign_coords(lat=[0, 13.0])
WHOLE = PAST.astype("int64")
UNDATED = PAST.rename(time="step").assign_coords(step=range(24))


@pytest.mark.parametrize(
    ("recipe", "first", "second", "refusal"),
    [
        (lambda x: x / float(x.lat.max()), PAST, MOVED, '"lat" has changed'),
        (lambda x: x + x.rename(lat="y")[0, -1].y.item(), PAST, MOVED, '"lat" has changed'),
        (lambda x: x.assign_coords(lat=x.lat.values + 1), PAST, MOVED, '"lat" has changed'),
        (lambda x: x / x.step.size, UNDATED[:9], UNDATED, '"step" has changed'),
        (lambda x: x[0], PAST, PAST.T, "made for dimensions"),
        (lambda x: x.median(), PAST.astype("float32"), PAST, "cells of float32"),
        (lambda x: x.cumulative("time").mean(), PAST.astype("float32"), PAST, "cells of float32"),
        (lambda x: x.rolling(time=2, lat=2).sum(), PAST.astype("float32"), PAST, "of float32"),
        (lambda x: x.sum(skipna=False), WHOLE, PAST * N, "cells of int64"),
        (lambda x: x.weighted(2).sum(), WHOLE, PAST / 2, "cells of int64"),
        (lambda x: x < 2**70, WHOLE, PAST * 1e30, "cells of int64"),
        (lambda x: x.drop_vars("z", errors="ignore"), PAST, PAST.assign_coords(z=0), '"z" has'),
        (lambda x: x - 273 * (x.units == "K"), PAST, PAST.assign_attrs(units="C"), '"units" has'),
    ],
)
def test_a_run_is_refused_once_what_was_read_has_changed(
    cron: Cron, recipe: Recipe, first: xr.DataArray, second: xr.DataArray, refusal: str
) -> None:
    client = cron.client
    stored = client.put(fresh(), first)
    (plan := recipe(client.latest(stored.name))).save(cron.path)
    cron.check(recipe(stored))
    stored = client.put(stored.name, second, overwrite=True)
    assert refusal in cron.refusal()
    with pytest.raises(halocline.Invalid, match="make the plan again"):
        pickle.loads(pickle.dumps(plan)).submit(fresh())
    recipe(client.latest(stored.name)).save(cron.path)
    cron.check(recipe(stored))


def test_a_squeezed_dimension_must_not_grow(cron: Cron) -> None:
    cron.client.put(name := fresh(), PAST[:1])
    cron.client.latest(name).squeeze("time").save(cron.path)
    cron.client.put(name, NIGHT, append_dim="time")
    assert "of length 1, not 3" in cron.refusal()


def test_a_coordinate_is_checked_whichever_call_of_latest_read_it(cron: Cron, name: str) -> None:
    north = float(cron.client.latest(name).lat[-1])
    cron.client.put(name, NIGHT, append_dim="time")
    (cron.client.latest(name) / north).save(cron.path)
    cron.client.put(name, MOVED, overwrite=True)
    assert '"lat" has changed' in cron.refusal()


def test_a_coordinates_hash_never_changes(cron: Cron, name: str) -> None:
    (cron.client.latest(name) * cron.client.latest(name).lat).save(cron.path)
    assert json.loads(cron.path.read_text())["steps"][0]["hashes"] == {
        "lat": "bf74801e40155b11f2ca3d7349547d33"
    }


def test_what_was_not_read_may_change(cron: Cron, name: str) -> None:
    cron.client.latest(name).count("time", keep_attrs=True).save(cron.path)  # type: ignore[call-arg]
    other = MOVED.T.astype("float32").assign_attrs(units="C")
    stored = cron.client.put(name, other, overwrite=True)
    cron.check(stored.count("time").assign_attrs(units="C"))


@pytest.mark.parametrize(
    "recipe",
    [
        lambda x, t: x.weighted(t.dt.days_in_month).mean("time"),
        lambda x, t: x.assign_coords(time=t - DAY),
        lambda x, t: x.assign_coords(month=t.dt.month),
    ],
)
def test_a_pinned_arrays_times_fit_no_later_ones(
    cron: Cron, name: str, recipe: Callable[[Any, Any], Any]
) -> None:
    stored = cron.client[name]
    recipe(cron.client.latest(name).tail(time=3), stored.time[-3:]).save(cron.path)
    cron.check(recipe(stored.tail(time=3), stored.time[-3:]))
    cron.client.put(name, NIGHT, append_dim="time")
    assert "coordinates differ" in cron.refusal()


def test_a_saved_plan_says_which_versions_it_reads(cron: Cron, name: str) -> None:
    client, advice = cron.client, rf'client.latest\("{name}"\).* client\["{name}@1"\]'
    for plan in (client[name] + 1, client.latest(name) - client[name].mean("time")):
        with pytest.raises(halocline.Invalid, match=advice):
            plan.save(cron.path)
    assert not cron.path.exists()
    first = client[f"{name}@1"]
    usual = first.weighted(first.time.dt.days_in_month).mean("time")
    (usual - client.latest(name)).save(cron.path)
    cron.check(usual - client.put(name, NIGHT, append_dim="time"))


def test_a_plan_that_an_earlier_release_saved_does_not_follow(cron: Cron, name: str) -> None:
    steps = [{"op": "divide", "other": 24, "reflected": False}]
    turned = [{"op": "open", "source": name}, *steps]
    for plan in ({"source": name, "steps": steps}, {"source": name, "version": 1, "steps": turned}):
        for newline in ("\n", "\r\n"):
            cron.path.write_text(json.dumps(plan, indent=1) + "\n", newline=newline)
            assert "client.latest" in cron.refusal()
        for by_hand in (None, 2):
            cron.path.write_text(json.dumps(plan, indent=by_hand))
            cron.check(cron.client[name] / 24)
    cron.path.write_text(f'{{\n "source": "{name}",\n "steps": [\n  {json.dumps(steps[0])}\n ]\n}}')
    cron.check(cron.client[name] / 24)
    for version in (1, None):
        said = {"source": name, "version": version, "steps": steps}
        cron.path.write_text(json.dumps(said, indent=1) + "\n")
        cron.check(cron.client[name] / 24)
