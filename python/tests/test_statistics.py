"""Products, exponential windows, records, and statistics of one pass, beside xarray and pandas."""

from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from halocline import Invalid
from support import N, assert_same, fresh, sea

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

DATA = sea(200, 12, 20)


@pytest.fixture(scope="module")
def sst(client: halocline.Client) -> halocline.Array:
    return client.put(fresh(), DATA, chunks={"time": 7})


def test_running_products(sst: halocline.Array) -> None:
    growth, due = 1 + sst / 512, (1 + DATA / 512).astype(float)
    has_begun = due.notnull().cumsum("time") > 0
    found = growth.cumprod("time").compute()
    xr.testing.assert_allclose(found, due.cumprod("time").where(has_begun), rtol=1e-7, atol=0)
    assert found.dtype == np.float32
    assert_same(growth.cumulative("time").prod().values, found.values)
    strict = growth.cumprod("lon", skipna=False).compute()
    xr.testing.assert_allclose(strict, due.cumprod("lon", skipna=False), rtol=1e-7, atol=0)


@pytest.mark.parametrize(
    ("kind", "width"), [("span", 30), ("com", 0.5), ("halflife", 200), ("alpha", 0.9)]
)
def test_exponential_windows(sst: halocline.Array, kind: Any, width: float) -> None:
    ours = sst.astype(float).rolling_exp(time=width, window_type=kind)
    table: Any = DATA[:, 3].astype(float).to_pandas()
    theirs = table.ewm(**{kind: width})
    np.testing.assert_allclose(ours.mean()[:, 3].values, theirs.mean(), rtol=1e-10)
    np.testing.assert_allclose(ours.sum()[:, 3].values, theirs.sum(), rtol=1e-10)


def test_the_examples(client: halocline.Client) -> None:
    def line(*cells: float) -> halocline.Array:
        return client.put(fresh(), np.array(cells), ["x"], [2])

    assert_same(line(N, 3, N, 3, 4).cumidxmax("x").values, np.array([N, 1, 1, 1, 4]))
    np.testing.assert_allclose(line(1e300, 1e300, 1e-300).cumprod().values, [1e300, np.inf, 1e300])
    assert_same(line(N, 2, N, 7).rolling_exp(x=3).mean().values, np.array([N, 2, 2, 6]))
    enough = line(N, 2, N, 7).rolling_exp(x=3, min_weight=0.5).mean()
    assert_same(enough.values, np.array([N, 2, N, 6]))


def test_when_records_were_set(sst: halocline.Array) -> None:
    for found, call in [(sst.cumidxmax("time"), "idxmax"), (sst.cumidxmin("time"), "idxmin")]:
        dates = xr.decode_cf(found.compute().to_dataset(name="when")).when
        for day in (0, 6, 7, 100, 199):
            due = getattr(DATA[: day + 1], call)("time")
            xr.testing.assert_equal(dates[day].drop_vars("time"), due)


def test_a_weighted_deviation_reads_its_source_as_a_mean_does(sst: halocline.Array) -> None:
    weights = np.cos(np.deg2rad(DATA.lat))
    plans = [sst.mean("time"), sst.weighted(weights).std("time"), sst.astype(float).var("time")]
    mean, *others = (sum(it["bytes_read"] for it in plan.explain().stages) for plan in plans)
    assert others == [mean, mean]


def test_integers_by_label_are_exact(client: halocline.Client) -> None:
    cells = np.arange(24).reshape(2, 3, 4) + (1 << 58)
    regions = (("y", "x"), np.arange(12).reshape(3, 4) % 5)
    data = xr.DataArray(cells, {"region": regions}, ("t", "y", "x"))
    ours, theirs = client.put(fresh(), data).groupby("region"), data.groupby("region")
    for call in ("sum", "min", "max"):
        assert_same(getattr(ours, call)().values, getattr(theirs, call)().values)


def test_coordinates_of_two_dimensions_follow_their_cells(client: halocline.Client) -> None:
    data = DATA[:4].assign_coords(depth=DATA.lat * 2 + DATA.lon)
    x = client.put(fresh(), data)
    joined = halocline.concat([x[..., 12:], x[..., :3]], "lon").compute()
    xr.testing.assert_equal(joined, xr.concat([data[..., 12:], data[..., :3]], "lon"))
    np.testing.assert_allclose(x.interp(lat=[1, 20], lon=[4]).depth, [[6], [44]])


def test_the_commands(cluster: Cluster, client: halocline.Client, sst: halocline.Array) -> None:
    plans = {
        "cumprod --dim lon": sst.cumprod("lon"),
        "cumidxmax --dim time": sst.cumidxmax("time"),
        "cumidxmin --dim lat": sst.cumidxmin("lat"),
        "rolling-exp --dim time --alpha 0.25 --fold mean": sst.rolling_exp(time=7).mean(),
        "var --dims lat,lon": sst.var(["lat", "lon"]),
        "std --by time.month --ddof 1": sst.groupby("time.month").std(ddof=1),
    }
    for command, plan in plans.items():
        cluster.run(*command.split(), sst.name, output := fresh())
        assert_same(client[output].read(), plan.values)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({}, "one dimension"),
        ({"time": 3, "lat": 3}, "one dimension"),
        ({"time": 0.5}, "span must be at least 1"),
        ({"time": N}, "span must be at least 1"),
        ({"time": "5D"}, "number of cells"),
        ({"time": 3, "window_type": "tau"}, "window_type is one of"),
        ({"time": 3, "min_weight": 2}, "from 0 to 1"),
    ],
)
def test_bad_windows(sst: halocline.Array, arguments: Any, message: str) -> None:
    with pytest.raises(Invalid, match=message):
        sst.rolling_exp(**arguments).mean().explain()
