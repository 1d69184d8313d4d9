"""Plans as objects: what they send, show, save and refuse."""

import json
import pickle
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from support import fresh, run, sea

DATA = sea(70, 8, 10)


@pytest.fixture(scope="module")
def sst(client: halocline.Client) -> halocline.Array:
    return client.put(fresh(), DATA, chunks={"time": 16})


def test_a_shared_step_is_sent_once(
    client: halocline.Client, sst: halocline.Array, tmp_path: Path
) -> None:
    sst = client.open(sst.name, sst.version)
    plan: halocline.Plan = sst
    for _ in range(60):
        plan = plan + plan
    (plan.cumsum("time") - sst.mean("time") * sst.mean("time")).save(tmp_path / "plan.json")
    ops = [step["op"] for step in json.loads((tmp_path / "plan.json").read_text())["steps"]]
    assert (ops.count("add"), ops.count("mean")) == (60, 1)
    assert len(repr(plan)) < 500
    xr.testing.assert_equal(pickle.loads(pickle.dumps(plan)).compute(), DATA * 2.0**60)


def test_compute_leaves_nothing(client: halocline.Client, sst: halocline.Array) -> None:
    before = list(client)
    result = sst.max("time").compute()
    (job,) = client.jobs(limit=1)
    assert (result.name, list(client)) == (sst.name, before)
    with pytest.raises((halocline.NotFound, halocline.Gone)):
        client.open(job.output)
    xr.testing.assert_equal(result, DATA.max("time"))
    with pytest.raises(halocline.JobFailed, match="int8"):
        sst.astype("int8").compute()


def test_explain_shows_what_is_stored(sst: halocline.Array) -> None:
    plan = (sst * 2 + 1).ffill("time").smooth(["lat", "lon"]).cumsum("time")
    (stage,) = plan.explain().stages
    assert stage["bytes_written"] >= DATA.nbytes
    assert all(op in str(plan.explain()) for op in ("multiply", "smooth", "cumsum", "written"))
    first, last = (sst - sst.mean("time")).explain().stages
    assert first["bytes_written"] * 70 == last["bytes_written"]


def test_a_selection_is_exported(sst: halocline.Array, tmp_path: Path) -> None:
    sst.sel(time="2007-01").isel(lat=-2).to_netcdf(tmp_path / "part.nc")
    expected = DATA.sel(time="2007-01").isel(lat=-2)
    xr.testing.assert_equal(xr.load_dataarray(tmp_path / "part.nc"), expected)


def test_coordinates(sst: halocline.Array) -> None:
    xr.testing.assert_identical(sst.lat, DATA.lat)
    xr.testing.assert_identical(sst.diff("time")["time"], DATA.time[1:])
    assert sst.groupby("time.month").mean().month.values.tolist() == [1, 2, 12]
    assert "month" in sst.groupby("time.month").mean()._repr_html_()
    with pytest.raises(halocline.NotFound, match="time, lat, lon"):
        sst["depth"]
    with pytest.raises(AttributeError, match="stack"):
        sst.mean("time").stack  # noqa: B018
    with pytest.raises(AttributeError, match="fillna"):
        sst.combine_first(sst)
    with pytest.raises(AttributeError, match="to_xarray"):
        sst.rolling(time=3).prod()
    assert (type(sst), sst.__class__) == (halocline.Array, halocline.Array)
    assert sst not in (None, ...)


def repeated(plan: halocline.Plan, times: int) -> halocline.Plan:
    for number in range(times):
        plan = plan + number
    return plan


@pytest.mark.parametrize(
    ("mistake", "cause"),
    [
        (lambda a: a.where(0 < a < 1), r"\(0 < x\) & \(x < 1\)"),
        (lambda a: a * np.ones(10), "dimension name"),
        (lambda a: np.ones(10) * a, "dimension name"),
        (lambda a: a * list(range(10)), "dimension name"),
        (lambda a: a[0, 0, 0, 0], "too many"),
        (lambda a: a.squeeze("lat"), "8 cells"),
        (lambda a: xr.where(a > 1, 1, 0), "halocline.where"),
        (lambda a: a.mean(axis=0), "dimension's name"),
        (lambda a: a.ffill("time", limt=3), "it takes dim, limit"),
        (lambda a: a.cumsum(), "one dimension"),
        (lambda a: a.cumsum("time", "zero", skipna=False), "disagree"),
        (lambda a: a.rename("heat"), "submit"),
        (lambda a: a.rename(depth="z"), "time, lat, lon"),
        (lambda a: a.rename(lat="lon"), "two things"),
        (lambda a: a.drop_vars("depth"), "time, lat, lon"),
        (lambda a: a.resample(time="2W").mean(), "7D"),
        (lambda a: a.resample(time="month").mean(), "MS"),
        (lambda a: a.resample(time="MS", label="right").mean(), "one time coordinate"),
        (lambda a: a.resample(lat="MS").mean(), "lat"),
        (np.spacing, "spacing. does not run"),
        (np.add.reduce, "numpy.add"),
        (lambda a: a - a.time, "not supported"),
        (lambda a: halocline.hypot(3, 4), "needs a plan"),
        (lambda a: a * DATA.lat[1:], "lat"),
        (lambda a: a * DATA.lat[::-1], "lat"),
        (lambda a: a * DATA.lon.assign_coords(lon=DATA.lon + 1e-9), "lon"),
        (lambda a: a.isel(time=slice(1, None)) - a.isel(time=slice(-1)), "time"),
        (lambda a: a & 1, "float"),
        (lambda a: a.astype("complex64"), "complex64"),
        (lambda a: a.astype("real"), "not a type"),
        (lambda a: a.mean("depth"), "depth"),
        (lambda a: a.mean([]), "empty"),
        (lambda a: a.groupby(a.time.dt.month[1:]).mean(), "length"),
        (lambda a: a.groupby("time.week").mean(), "week"),
        (lambda a: a.groupby("lat.month").mean(), "lat"),
        (lambda a: a.groupby("time.month") - a.mean("time"), "month"),
        (lambda a: a.groupby("time.month") - DATA[:40].groupby("time.month").mean(), "month.*2"),
        (lambda a: a.groupby("time.day").cumsum("time"), "run"),
        (lambda a: a.interpolate_na("time", method="cubic"), "linear"),
        (lambda a: a.interpolate_na("lat"), "increas"),
        (lambda a: a.rolling(lat=3, lon=3, min_periods=10).mean(), "9 cells"),
        (lambda a: a.rolling(lat=3, periodic="lon").mean(), "lon"),
        (lambda a: a.rolling(time=3, min_periods=4).mean(), "min_periods"),
        (lambda a: a.stencil([1, 1], "time"), "odd"),
        (lambda a: a.stencil(xr.DataArray([1], dims="lat"), "lon"), "leave them out"),
        (lambda a: a.stencil([[1]], "time"), "2 axes"),
        (lambda a: a.stencil([1, 2, 1], "time", "reflect"), "mirror_about_cell"),
        (lambda a: a.stencil([1, 2, 1], "time", {"lon": "zero"}), "lon"),
        # Limits
        (lambda a: a.rolling(time=10**9).sum(), "16,?384"),
        (lambda a: a.stencil(np.ones((33, 33)), ["lat", "lon"]), "1,?024"),
        (lambda a: repeated(a, 5000), "4096"),
        (lambda a: a * xr.DataArray(np.broadcast_to(1.0, 10**12), dims="time"), "put"),
    ],
)
def test_a_bad_calculation(
    client: halocline.Client, sst: halocline.Array, mistake: Callable[[Any], Any], cause: str
) -> None:
    output = fresh()
    with pytest.raises(halocline.Invalid, match=cause):
        mistake(sst).submit(output)
    assert output not in client


def test_arrays_of_two_clusters_do_not_meet(sst: halocline.Array, own_cluster: Cluster) -> None:
    with halocline.connect(own_cluster.dir) as other:
        twin = other.put(sst.name, DATA + 1)
        with pytest.raises(halocline.Invalid, match="different clusters"):
            run(sst - twin)
        copy = other.put("copy", sst.sel(time="2007"))
        xr.testing.assert_equal(copy.to_xarray(), DATA.sel(time="2007"))
        large = other.generate("large", {"time": 140, "lat": 1000, "lon": 1000})
        with pytest.raises(halocline.Invalid, match="name"):
            large.astype(float).compute()
