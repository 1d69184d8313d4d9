"""Each expression is typed once, and runs on both stored arrays and DataArrays."""

import datetime
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from needs import NEWEST
from support import N, fresh, sea

Expression = Callable[[Any], Any]
Sides = tuple[SimpleNamespace, SimpleNamespace]


@pytest.fixture(scope="module")
def sides(client: halocline.Client) -> Sides:
    sst = sea(430, 9, 10)
    arrays = {
        "sst": (sst, (64, 4, 6)),
        "turned": (sst.shift(time=3).transpose("lon", "time", "lat"), (3, 100, 9)),
        "map": (sst.max("time"), (5, 3)),
        "series": (sst.min(["lat", "lon"]), (50,)),
        "counts": ((sst.fillna(0) * 8).astype(np.int16), (30, 9, 4)),
        "monthly": (sst.groupby("time.month").min(), (5, 9, 10)),
        "uneven": (sst.isel(time=np.arange(20) ** 2, lat=[0, 1, 3, 4, 8]), (7, 2, 10)),
    }
    stored = {name: client.put(fresh(), it, chunks=grid) for name, (it, grid) in arrays.items()}
    local = {name: it for name, (it, _) in arrays.items()}
    small = {"weights": sst.lat / 64, "normals": sst.groupby("time.month").max()}
    return (
        SimpleNamespace(**stored, **small, where=halocline.where, hypot=halocline.hypot),
        SimpleNamespace(**local, **small, where=xr.where, hypot=np.hypot),
    )


def check(found: xr.DataArray, expected: xr.DataArray) -> None:
    """xarray may order dimensions otherwise."""
    expected = expected.transpose(*found.dims)
    assert found.dtype == expected.dtype
    xr.testing.assert_allclose(found, expected, rtol=2e-6, atol=1e-6)
    assert found.size == 1 or len(np.unique(found)) > 1


ARITHMETIC: list[Expression] = [
    lambda a: (2 - a.sst) * 3 / (1 / a.map) + a.series + abs(-a.sst) ** 0.5 - 2**a.sst,
    lambda a: (a.sst > 3) & (a.sst <= a.turned) | (a.map == a.sst) ^ ~(a.counts != 8),
    lambda a: (True & (a.sst < 20)) | (False ^ (a.sst >= a.map)),
    lambda a: a.map - a.turned,
    lambda a: a.counts * 3 + 1,
    lambda a: a.counts / 3,
    lambda a: a.counts + a.sst,
    lambda a: np.float32(3) - a.counts * np.int8(2),
    lambda a: np.float32(3) < a.sst,
    lambda a: np.cos(np.deg2rad(a.sst.lat)) * a.sst,
    lambda a: a.weights - a.sst / a.weights,
    lambda a: (a.weights < a.sst) & (a.weights != a.sst),
    lambda a: a.sst * a.weights.variable,
    lambda a: a.sst.where(a.sst["time"].dt.month == 1),
    lambda a: a.sst.where(a.sst["time.month"] > 6, a.map),
    lambda a: a.sst.where(lambda x: x > 4, -np.inf),
    lambda a: a.counts.where(a.map > 29),
    lambda a: a.where(a.sst > 9, a.map, a.sst),
    lambda a: a.where(a.sst > 9, 0, a.sst),
    lambda a: a.where(a.counts, 0.5, a.sst),
    lambda a: a.where(a.sst > 9, 1, 0.5),
    lambda a: a.where(a.weights > 0, a.weights, a.sst),
    lambda a: a.sst.fillna(a.map).fillna(-1),
    lambda a: a.sst.isnull() | a.turned.notnull(),
    lambda a: a.sst.clip(0, 20) + a.sst.clip(max=a.weights),
    lambda a: a.sst.fillna(0).astype("int8"),
    lambda a: a.hypot(3, a.sst) + a.hypot(a.map, a.sst),
    lambda a: np.maximum(a.weights, np.sqrt(np.square(a.sst))) - np.minimum(a.sst, 4),
    lambda a: np.logical_xor(np.isfinite(1 / a.sst), np.logical_not(a.counts)) & np.isnan(a.turned),
    lambda a: np.logical_and(a.counts, 2) ^ np.isinf(1 / a.sst),
    lambda a: a.sst - a.sst.isel(time=5, lat=2).fillna(0),
    lambda a: a.sst.sel(time="2007-02") - a.turned.sel(time="2007-02"),
    lambda a: (a.sst - a.map).sel(time="2007-02", lon=12),
    lambda a: np.fmax(a.sst, a.map - 9) + np.fmin(4, a.sst) + np.deg2rad(a.sst) - np.rad2deg(a.map),
    lambda a: np.clip(a.sst, 0, 9).astype("f8", copy=False).where(a.map > 29, drop=False),
    lambda a: a.sst.pipe(lambda x, by: x * by, 3),
]
LABELS: list[Expression] = [
    lambda a: a.sst[3] + a.sst[-1, ..., :] + a.sst[{"time": 9}],
    lambda a: a.sst[5:9, 2][..., -3:],
    lambda a: a.sst.loc["2007-02", 40:-40].loc[{"lon": 12}],
    lambda a: a.sst.head(time=40).tail(time=7, lon=3),
    lambda a: a.sst.head(),
    lambda a: a.sst.isel(lat=slice(1, 2), lon=slice(1)).squeeze(),
    lambda a: a.sst.isel(lat=slice(1, 2), lon=slice(1)).squeeze("lon", drop=True),
    lambda a: a.sst.fillna(a.series).isel(lon=1).sel(lat=78, drop=True),
    lambda a: a.sst.rename(lat="y", time="t").groupby("t.month").max().sel(y=0),
    lambda a: a.sst.rename({"lat": "lon", "lon": "lat"}).ffill("lat"),
    lambda a: a.sst.isel(lat=2).rename(lat="row") - a.series,
    lambda a: a.sst.max("time").rename(lat="time").diff("time"),
    lambda a: a.sst.drop_vars("lon").drop_vars(["lat", "depth"], errors="ignore"),
    lambda a: a.counts.assign_coords(lon=a.sst.lon - 180, run=3).sel(lon=slice(-170, -150)),
    lambda a: a.sst.assign_coords(area=lambda x: x.lat * x.lon, name=("lon", list("abcdefghij"))),
]
REDUCTIONS: list[Expression] = [
    lambda a: a.sst.sum("time", min_count=1),
    lambda a: a.sst.sum(["lon", "time"], min_count=0),
    lambda a: a.sst.min("lat") + a.sst.max("lat"),
    lambda a: a.sst.count("time"),
    lambda a: a.counts.sum(...),
    lambda a: a.counts.mean("lon"),
    lambda a: (a.sst > 20).sum("time"),
    lambda a: (a.sst * a.weights).sum(["lat", "lon"], min_count=1).cumsum("time"),
    lambda a: a.sst.groupby("time.month").mean(),
    lambda a: a.sst.groupby("time.season").count(),
    lambda a: a.sst.groupby("time.dayofyear").sum("time", min_count=2),
    lambda a: a.sst.groupby("time.month").mean().sel(month=slice(3, 5)).max("month"),
    lambda a: a.sst.groupby("time.month") - a.monthly,
    lambda a: a.monthly / a.sst.groupby("time.month"),
    lambda a: a.normals - a.sst.groupby("time.month"),
    lambda a: a.normals > a.sst.groupby("time.month"),
    lambda a: a.sst.groupby("time.month").fillna(a.monthly),
    lambda a: a.counts.groupby("time.year").cumsum(),
    lambda a: a.sst.astype(float).std("time"),
    lambda a: a.counts.var(["lat", "time"]),
    lambda a: a.sst.astype(float).groupby("time.month").std(),
    lambda a: a.counts.groupby("time.season").var(...),
    lambda a: a.sst.weighted(abs(a.weights)).mean(["lat", "lon"]),
    lambda a: a.sst.weighted(abs(a.weights)).mean("lon"),
    lambda a: a.sst.weighted(abs(a.weights)).sum_of_weights("time"),
    lambda a: a.counts.weighted(a.map.fillna(0).astype(float)).sum("lon"),
    lambda a: a.sst.groupby(a.sst.time.dt.quarter).mean(skipna=True, keep_attrs=True),
    lambda a: np.mean(a.sst) + np.max(a.counts) + np.sum(a.counts),
    lambda a: a.sst.mean("lon", skipna=False),
    lambda a: a.sst[:2].sum("time", skipna=False) + a.sst[:2].max("time", skipna=False),
    lambda a: a.counts.min("lon", skipna=False),
    lambda a: a.sst.sum("time", min_count=None),
    lambda a: a.sst.groupby("time.dayofyear").min(skipna=False),
    lambda a: a.sst[:3].std("time", ddof=1),
    lambda a: a.sst[:3].var("time", ddof=2, skipna=False),
    lambda a: a.counts.groupby("time.month").var(ddof=1),
    lambda a: (a.sst > 29).any("lat") ^ a.counts[:2].all(["time", "lon"]).any("lat"),
    lambda a: a.sst[:9].all("time"),
    lambda a: (a.sst > 29).groupby("time.month").any(),
    lambda a: a.sst.weighted(abs(a.weights)).std(["lat", "lon"]),
    lambda a: a.sst[:2].weighted(abs(a.weights)).mean("time", skipna=False),
    lambda a: a.sst[:3].astype(float).integrate("time", datetime_unit="D"),
    lambda a: a.uneven.fillna(0).astype(float).integrate("lat"),
    lambda a: a.uneven.astype(float).cumulative_integrate("time", "h"),
    lambda a: a.sst.resample(time="MS").mean(),
    lambda a: a.sst.resample(time="10D").sum(min_count=1),
    lambda a: a.sst.resample({"time": "QS-DEC"}).std(ddof=1),
    lambda a: a.sst.resample(time="MS").mean().groupby("time.month").min(),
]
WINDOWS: list[Expression] = [
    lambda a: a.sst.rolling(time=3).sum(),
    lambda a: a.sst.rolling(time=100, center=True, min_periods=60).mean(),
    lambda a: a.sst.rolling({"lon": 4}, center=True, min_periods=1).max(),
    lambda a: a.sst.rolling(lat=2).min(),
    lambda a: a.sst.rolling(time=9, min_periods=5).count().astype(float),
    lambda a: a.sst.shift(time=70, lon=-1),
    lambda a: a.counts.shift(lat=2, fill_value=np.int16(-1)),
    lambda a: a.sst.diff("time", n=2),
    lambda a: a.counts.diff("lat", label="lower"),
    lambda a: a.sst.differentiate("lat"),
    lambda a: a.uneven.differentiate("lat", edge_order=2),
    lambda a: a.uneven.differentiate("time", datetime_unit="D"),
    lambda a: a.sst.interpolate_na("time", limit=2),
    lambda a: a.uneven.interpolate_na("time", max_gap=datetime.timedelta(days=40)),
    lambda a: a.uneven.interpolate_na("lat", use_coordinate=False),
    lambda a: a.sst.interpolate_na("lon", max_gap=12),
    lambda a: a.sst.rolling(lat=3, lon=4, center=True, min_periods=7).mean(),
    lambda a: a.sst.rolling(lat=2, time=2, center={"lat": True}).sum(),
    lambda a: a.sst.rolling(time=5, lat=2, lon=3, min_periods=12).max(),
    lambda a: a.sst.rolling(lat=3, lon=3, min_periods=2).count().astype("float32"),
    lambda a: a.sst.astype(float).rolling(time=9, min_periods=3).std(),
    lambda a: a.sst.astype(float).rolling(lat=2, lon=3, min_periods=1).var(ddof=1),
    lambda a: a.sst.cumsum("lon", skipna=False),
    lambda a: a.counts[:, 1, 1].cumsum() + a.counts.cumsum(["lat"]),
    lambda a: a.sst.cumulative("lon").sum() + a.sst.cumulative("time").mean(),
    lambda a: a.sst.cumulative("lat").max() - a.sst.cumulative("time").min(),
]

#: NumPy 1 gives these another type, because it promotes scalars by other rules.
SCALARS: list[Expression] = [
    lambda a: np.float64(0.1) * a.sst,
    lambda a: a.sst.mean(),
    lambda a: (a.sst - a.sst.mean("time")) / a.sst.max(),
    lambda a: a.sst.groupby("time.year").mean(...),
    lambda a: a.sst.resample(time="YE").mean(...),
]


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize(
    "expression",
    [
        *ARITHMETIC,
        *LABELS,
        *REDUCTIONS,
        *WINDOWS,
        *(pytest.param(it, marks=NEWEST) for it in SCALARS),
    ],
)
def test_an_expression_matches_xarray(sides: Sides, expression: Expression) -> None:
    plan, expected = map(expression, sides)
    found = plan.compute()
    check(found, expected)
    assert (plan.dims, plan.shape, plan.dtype) == (found.dims, found.shape, found.dtype)
    assert found.coords.equals(plan.coords)


def test_a_weighted_mean_is_not_labelled_as_its_weights(sides: Sides) -> None:
    sst = sides[0].sst
    weights = np.cos(np.deg2rad(sst.lat))
    assert weights.attrs["units"] == "degrees_north"
    by_hand = (sst * weights).sum("lat") / (weights * sst.notnull()).sum("lat")
    assert "units" not in by_hand.compute().attrs
    assert sst.weighted(weights).mean("lat").compute().attrs["units"] == "degC"


def test_attributes_can_be_changed(sides: Sides) -> None:
    sst = sides[0].sst
    kelvins = (sst + 273.15).assign_attrs({"units": "K"}, offset=np.float32(0.5))
    stored = kelvins.submit(fresh()).result()
    assert (sst.units, kelvins.units, stored.units, stored.offset) == ("degC", "K", "K", 0.5)
    assert sst.mean("time", keep_attrs=False).attrs == {}
    assert sst.drop_attrs().lat.attrs == {"units": "degrees_north"}


def test_a_plan_gives_numbers(sides: Sides) -> None:
    stored, local = sides
    for number in (
        lambda a: (float(a.max()), int(a.count()), a[0, 0, 2].fillna(3).item()),
        lambda a: (len(a), a.ndim, a.size, (a > 0).nbytes),
        lambda a: (a > 9).load().values.tolist() == (a > 9).values.tolist(),
    ):
        assert number(stored.sst) == number(local.sst)


def test_a_period_with_no_cells_is_missing(sides: Sides) -> None:
    stored, local = sides
    expected = local.uneven.resample(time="7D").max()
    assert expected.isnull().all(["lat", "lon"]).any()
    check(stored.uneven.resample(time="7D").max().compute(), expected)


@pytest.mark.parametrize("calendar", ["standard", "noleap", "360_day", "julian"])
def test_periods_are_xarrays(client: halocline.Client, calendar: str) -> None:
    times = xr.date_range("1899-11-20T17:30", periods=3000, freq="11h", calendar=calendar)
    local = sea(3000, 1, 2).assign_coords(time=times)
    stored = client.put(fresh(), local, chunks={"time": 90})
    for period in "YS 2YS YS-JUL YE YE-FEB QS 3QS-DEC QE QE-NOV 1MS 5MS ME D 30D 13h".split():  # noqa: SIM905
        check(stored.resample(time=period).mean().compute(), local.resample(time=period).mean())


def test_in_place_operators_make_new_plans(sides: Sides) -> None:
    stored, local = sides
    plan = stored.sst
    plan -= 1
    check(plan.compute(), local.sst - 1)
    check(stored.sst.compute(), local.sst)


def test_a_window_wraps(sides: Sides) -> None:
    stored, local = sides
    padded = local.sst.pad(lon=2, mode="wrap").rolling(lon=5, center=True, min_periods=1).mean()
    plan = stored.sst.rolling(lon=5, center=True, min_periods=1, periodic=True).mean()
    check(plan.compute(), padded.isel(lon=slice(2, -2)))


@pytest.mark.parametrize(
    ("edge", "pad"),
    [
        ("missing", {"constant_values": N}),
        ("zero", {"constant_values": 0}),
        ("nearest", {"mode": "edge"}),
        ("mirror_about_cell", {"mode": "reflect"}),
        ("mirror_about_edge", {"mode": "symmetric"}),
        ("periodic", {"mode": "wrap"}),
    ],
)
def test_a_stencil_has_the_edges_of_numpy_pad(sides: Sides, edge: str, pad: dict[str, Any]) -> None:
    stored, local = sides
    weights = np.arange(1.0, 16).reshape(5, 3)
    padded = local.counts.astype(float).pad(lat=1, mode="edge").pad(lon=2, **pad)
    windows = padded.rolling(lon=5, lat=3, center=True).construct(lon="x", lat="y")
    expected = windows.dot(xr.DataArray(weights, dims=["x", "y"]))[:, 1:-1, 2:-2]
    edges = {"lat": "nearest", "lon": edge}
    check(stored.counts.stencil(weights, ["lon", "lat"], edges).compute(), expected)
    named = xr.DataArray(weights.T, dims=["lat", "lon"])
    check(stored.counts.stencil(named, edges=edges).compute(), expected)


@pytest.mark.parametrize("calendar", ["noleap", "360_day", "all_leap", "julian"])
def test_other_calendars(client: halocline.Client, calendar: str) -> None:
    times = xr.date_range("1899-11-20", periods=800, calendar=calendar, use_cftime=True)
    local = sea(800, 2, 3).assign_coords(time=times)
    stored = client.put(fresh(), local, chunks={"time": 90})
    expressions: list[Expression] = [
        lambda a: a.groupby("time.month").mean(),
        lambda a: a.groupby("time.dayofyear") - a.groupby("time.dayofyear").min(),
        lambda a: a.fillna(0).groupby("time.year").cumsum("time"),
        lambda a: a.interpolate_na("time", max_gap="3D"),
        lambda a: a.differentiate("time", datetime_unit="D"),
        lambda a: a * a.time.dt.days_in_month,
    ]
    for expression in expressions:
        check(expression(stored).compute(), expression(local))


def test_times_agree_whatever_their_units(client: halocline.Client) -> None:
    days, hours = sea(9, 2, 3), sea(9, 2, 3)
    hours["time"].encoding = {"units": "hours since 1950-01-01", "calendar": "standard"}
    check((client.put(fresh(), days) + client.put(fresh(), hours)).compute(), days + hours)
