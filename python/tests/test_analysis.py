"""Functions by name, steps that move cells, and those that need whole lines, beside xarray."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from halocline import Invalid
from needs import NEWEST
from support import N, assert_same, fresh, sea

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

Call = Callable[[Any], Any]
DATA = sea(400, 12, 20)
DATA = DATA.assign_coords(basin=(DATA.lat // 50 + DATA.lon // 40).astype(int).drop_attrs())
TRACK = xr.Dataset({"j": ("at", [3, 0, 11, 3]), "i": ("at", [19, 2, -7, 19])}, {"at": list("abcd")})


@pytest.fixture(scope="module")
def sst(client: halocline.Client) -> halocline.Array:
    return client.put(fresh(), DATA, chunks={"time": 30})


def library(x: Any) -> Any:
    return halocline if isinstance(x, halocline.Plan) else xr


def check(plan: halocline.Plan, expected: xr.DataArray, rtol: float = 1e-6) -> None:
    result = plan.compute()
    assert result.dtype == expected.dtype
    assert expected.notnull().any()
    xr.testing.assert_allclose(result, expected, rtol=rtol, atol=0)


@NEWEST
@pytest.mark.parametrize("dtype", ["float32", "float64", "int16", "uint32"])
def test_numpy_functions(client: halocline.Client, dtype: str) -> None:
    special = [0.0, -0.0, 0.5, -0.5, 1.5, 2.5, 0.1, -7.25, np.inf, -np.inf, N]
    cells = np.array([0, 1, 2, 3, -1, -7, 40, *(special if "float" in dtype else [])])
    a = xr.DataArray(cells.astype(dtype), dims="a")
    stored, b = client.put(fresh(), a), a.rename(a="b")
    names = (
        "exp exp2 expm1 log log2 log10 log1p cbrt sin cos tan arcsin arccos arctan sinh cosh tanh "
        "arcsinh arccosh arctanh rint floor ceil trunc sign arctan2 copysign floor_divide "
        "remainder fmod"
    )
    for function in (getattr(np, name) for name in names.split()):
        others = [b][: function.nin - 1]
        result, expected = function(stored, *others).compute(), function(a, *others)
        np.testing.assert_allclose(result, expected, 3e-7, err_msg=str(function), strict=True)
        assert (np.signbit(result) == np.signbit(expected)).where(expected == 0, True).all()


@NEWEST
def test_seawater(sst: halocline.Array) -> None:
    import gsw  # noqa: PLC0415 - it needs NumPy 2.

    pressure = xr.DataArray([0, 1000, 4000], dims="depth")
    calls: dict[str, Callable[[Any, Any], Any]] = {
        "rho specvol specvol_anom_standard alpha beta sound_speed": lambda f, t: f(
            34 + t / 16, t, pressure
        ),
        "sigma0 sigma1 sigma2 sigma3 sigma4 CT_from_pt": lambda f, t: f(35.1, t),
        "SR_from_SP SP_from_SR": lambda f, t: f(30 + t / 4),
    }
    for names, call in calls.items():
        for function in (getattr(gsw, name) for name in names.split()):
            check(call(function, sst[:9]), call(function, DATA[:9]), rtol=1e-9)


AS_TYPED: dict[str, Call] = {
    "operators": lambda x: x // 3 + 100 % (x + 9) + x.round(1) + x.round(-1),
    "isin": lambda x: x.isin([1, 2.5, N]) | (x / 10).isin([0.1]),
    "a map times a series": lambda x: x.max("time") * x.min(["lat", "lon"]),
    "a map times a coordinate": lambda x: x.max("time") * x.time.dt.month,
    "transpose": lambda x: x.T,
    "transpose some": lambda x: x.transpose("lon", ...).ffill("time"),
    "expand_dims": lambda x: x[0].expand_dims("time").expand_dims(depth=[0, 5], axis=-1),
    "broadcast_like": lambda x: x.max("lon").broadcast_like(x),
    "wider": lambda x: x.drop_vars("basin").min("time").broadcast_like(x.max("lat")),
    "strides": lambda x: x[5:300:7, ::-1, -2:3:-3],
    "a stride of labels": lambda x: x.sel(time=slice("2007-02", "2007-09", 10)).thin(lon=3),
    "lists": lambda x: x.isel(time=[399, 0, 0, -5], lat=2, lon=np.array([4, 1])),
    "labels": lambda x: x.sel(lat=[0.0, 70, -33], time=["2007-03-01"], method="nearest"),
    "a mask": lambda x: (x > 9).sel(time=x.time.dt.month == 1).mean("time"),
    "points": lambda x: x.isel(lat=TRACK.j, lon=TRACK.i),
    "points apart": lambda x: x.isel(time=TRACK.j, lon=TRACK.i),
    "points by label": lambda x: x.sel(lat=TRACK.j * 5, lon=TRACK.i * 5, method="nearest"),
    "drop": lambda x: x.where(((x.lon < 20) | (x.lon > 100)) & (abs(x.lat) < 30), drop=True),
    "drop by values": lambda x: x[:, 1].where(x[:, 1] > 29.5, drop=True),
    "sortby": lambda x: x.assign_coords(lon=(x.lon + 60) % 120).sortby(["lon", "lat"]),
    "sortby values": lambda x: x.sortby(x.count(["time", "lat"]), ascending=False),
    "roll": lambda x: x.roll(lon=23).roll(time=-2, roll_coords=True),
    "pad": lambda x: x.pad(lon=(2, 1)).pad(lat=1, constant_values=0),
    "pad times": lambda x: x.pad(time=1),
    "pad by rule": lambda x: x.pad(lon=25, mode="wrap").pad(lat=30, mode="reflect")[:3],
    "concat": lambda x: library(x).concat([x[300:], x[:20].transpose(..., "time"), x[50]], "time"),
    "stack": lambda x: library(x).concat([x[7], x[3]], "time"),
    "members": lambda x: library(x).concat([x, x > 3], pd.Index(["a", "b"], name="member")),
    "coarsen": lambda x: x.coarsen(lat=3, lon=4).mean(),
    "coarsen and trim": lambda x: x.coarsen(time=6, boundary="trim").max(),
    "coarsen and pad": lambda x: x.drop_vars("basin").coarsen(lon=7, boundary="pad").count(),
    "quantile": lambda x: x.quantile(0.9, "time"),
    "quantiles": lambda x: x.quantile([0, 0.1, 0.5, 0.75, 1], ["lon", "lat"]),
    "median": lambda x: x.median(),
    "median with gaps": lambda x: x[:3].median("time", skipna=False),
    "quantiles by month": lambda x: (
        x.groupby("time.month")
        .quantile([0.2, 0.9])
        .T.sum("lat")
        .transpose("quantile", "month", "lon")
    ),
    "median by period": lambda x: x.resample(time="MS").median(),
    "weeks": lambda x: x.resample(time="W").max().resample(time="W-WED").mean(),
    "weeks from Friday": lambda x: x.resample(time="W-THU").count(),
    "argmax": lambda x: x.fillna(-99).argmax("time") - (x > 3).argmin("time"),
    "idxmin": lambda x: x.idxmin("lat"),
    "groups by number": lambda x: x.groupby((x.time.dt.dayofyear // 5).rename("pentad")).mean(),
    "groups by weekday": lambda x: np.fabs(x).groupby("time.dayofweek").mean(),
    "groups by a dimension": lambda x: x.isel(lon=[3, 1, 3]).groupby("lon").max(),
    "groups by a condition": lambda x: x.groupby(x.lon > 20).max(),
    "groups by a map": lambda x: x.groupby("basin").mean(),
    "groups by text": lambda x: x.groupby(
        xr.where(x.lat > 0, "north", "south").rename("half")
    ).max(),
    "groups by two keys": lambda x: (
        x.groupby(["time.month", "time.day"]).min().transpose("month", "day", ...)
    ),
}


@NEWEST
@pytest.mark.parametrize("name", AS_TYPED)
def test_as_typed(sst: halocline.Array, name: str) -> None:
    check(AS_TYPED[name](sst), AS_TYPED[name](DATA))


@pytest.mark.parametrize(
    "method", ["lower", "higher", "nearest", "midpoint", "hazen", "weibull", "median_unbiased"]
)
def test_methods_of_quantiles(sst: halocline.Array, method: Any) -> None:
    q = [0.01, 0.25, 0.9]
    expected = (DATA[:30] + 9).astype(float).quantile(q, "time", method=method)
    check((sst[:30] + 9).quantile(q, "time", method=method), expected, rtol=1e-13)


def test_a_quantile_over_a_window_of_days(sst: halocline.Array) -> None:
    windows = (DATA[:, :2] + 9).rolling(time=11, center=True).construct("window")
    expected = windows.astype(float).groupby("time.dayofyear").quantile(0.9, ["time", "window"])
    check((sst[:, :2] + 9).groupby("time.dayofyear").quantile(0.9, window=11), expected, 1e-13)


def test_the_time_of_an_extreme(sst: halocline.Array) -> None:
    found = xr.decode_cf(sst.idxmax("time").compute().to_dataset(name="when")).when
    xr.testing.assert_equal(found, DATA.idxmax("time"))


@pytest.mark.parametrize(("dim", "degree"), [("time", 1), ("time", 2), ("lon", 3)])
def test_fits(sst: halocline.Array, dim: str, degree: int) -> None:
    fit = sst.polyfit(dim, degree).polyfit_coefficients
    expected = DATA.polyfit(dim, degree).polyfit_coefficients
    check(fit, expected.assign_coords(fit.coords), rtol=1e-5)
    check(halocline.polyval(sst[dim], fit), xr.polyval(DATA[dim], fit.compute()))


def test_fits_by_group(sst: halocline.Array) -> None:
    fits = sst.groupby("time.month").polyfit("time", 1).polyfit_coefficients
    december = sst.sel(time=sst.time.dt.month == 12).polyfit("time", 1).polyfit_coefficients
    check(fits.sel(month=12, drop=True), december.compute(), rtol=0)


def interpolated(data: xr.DataArray, dim: str, labels: Any) -> xr.DataArray:
    """xarray's own `interp` would need SciPy."""
    data, new = (
        data.sortby(dim).astype(float),
        np.asarray(labels, data[dim].dtype if dim == "time" else float),
    )
    x, old = new.astype(float), data[dim].values.astype(float)
    cells = np.apply_along_axis(lambda y: np.interp(x, old, y, N, N), data.dims.index(dim), data)
    found = xr.DataArray(cells, {it: new if it == dim else data[it] for it in data.dims}, data.dims)
    if "basin" not in data.coords or dim not in data.basin.dims:
        return found
    return found.assign_coords(basin=interpolated(data.basin.drop_vars("basin"), dim, labels))


def test_interp(sst: halocline.Array) -> None:
    lat, lon, times = [-80, -70.5, 3, 78], [0, 1.5, 113.9, 50], ["2007-01-01T06", "2006-12-09T23"]
    on_grid = interpolated(interpolated(DATA, "lat", lat), "lon", lon)
    check(sst.interp(lat=lat, lon=lon), on_grid)
    check(sst.interp_like(on_grid[0]), on_grid)
    check(sst.interp(lat=3, lon=lon), on_grid.sel(lat=3))
    check(sst.interp(time=times).drop_vars("basin"), interpolated(DATA, "time", times))
    track = {"lat": xr.DataArray(lat, dims="at"), "lon": xr.DataArray(lon, dims="at")}
    check(sst.interp(track), on_grid.sel(track))
    nearest = DATA.sel(lon=[0, 48]).drop_vars("basin").assign_coords(lon=[3, 50]).astype(float)
    check(sst.drop_vars("basin").interp(lon=[3, 50], method="nearest"), nearest)


def test_interp_reads_dates_in_the_array_s_calendar(client: halocline.Client) -> None:
    time = xr.date_range("2000-02-29", periods=3, calendar="360_day")
    days = client.put(fresh(), xr.DataArray([0, 4, 12], {"time": time}))
    assert days.interp(time="2000-02-30T06").item() == 6


def test_nothing_lies_beyond_an_infinity(client: halocline.Client) -> None:
    ends = client.put(fresh(), xr.DataArray([np.inf, 1, -np.inf], dims="x"))
    assert_same(ends.interp(x=[-1, 0.5, 2, 3]).values, np.array([N, np.inf, -np.inf, N]))


def test_in_a_notebook(sst: halocline.Array) -> None:
    assert f"{sst.max():.2f} {sst.max()}" == f"29.88 <halocline.Plan {sst.name}@1.max() () float32>"
    job = sst.min().submit(fresh())
    job.result()
    assert "committed" in job._repr_html_()


def test_a_misspelt_dimension_fails_on_its_own_line(sst: halocline.Array) -> None:
    months = sst.groupby("time.month").mean().rename(lat="y")
    calls: list[Call] = [
        lambda x: x.cumsum("tim"),
        lambda x: x.mean(["lon", "tim"]),
        lambda x: x.isel(tim=0),
    ]
    for call in calls:
        with pytest.raises(Invalid, match="tim"):
            call(months)
    assert repr(months.max(["month", "y"])).endswith("(lon: 20) float32>")


@pytest.mark.parametrize("is_terminal", [True, False])
def test_a_wait_shows_progress_only_to_a_person(
    sst: halocline.Array, monkeypatch: pytest.MonkeyPatch, capsys: Any, is_terminal: bool
) -> None:
    job = sst.min().submit(fresh())
    job.result()
    progress = {"place": 0, "stage": 1, "stages": 3, "bricks_done": 5, "bricks_total": 8}
    records = iter([job._record | {"state": "running", "progress": progress}, job._record])
    monkeypatch.setattr(halocline.Job, "_refresh", lambda *_: next(records))
    monkeypatch.setattr("sys.stderr.isatty", lambda: is_terminal)
    job.result()
    line = f"Job {job.id}: running, with 5 of 8 bricks done in stage 2 of 3"
    assert capsys.readouterr().err == f"\r{line}\r{' ' * len(line)}\r" * is_terminal


def test_a_result_is_written_to_a_file(sst: halocline.Array, tmp_path: Path) -> None:
    sst.max("time").to_netcdf(tmp_path / "peak.nc")
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "peak.nc")[sst.name], DATA.max("time"))


def test_other_levels(client: halocline.Client) -> None:
    columns = [[25, 26, 28, 29], [25, 27, 26, 30], [27, N, 25, N], [N, N, N, N]]
    sigma = client.put(fresh(), xr.DataArray(columns, {"z": [0, 10, 20, 40]}, ("x", "z")))
    depth = sigma.coordinate("z").transform("z", [26.5, 25, 29], target_data=sigma)
    expected = [[12.5, 7.5, 5, N], [0, 0, 20, N], [40, 35, N, N]]
    check(depth.T, xr.DataArray(expected, {"level": [26.5, 25, 29]}, ("level", "x")), rtol=0)


def test_bins(sst: halocline.Array) -> None:
    edges = [-78, -30, 0, 1, 78]
    expected = DATA.groupby_bins("lat", edges, include_lowest=True).mean()
    expected = expected.assign_coords(lat_bins=[-54, -15, 0.5, 39.5])
    check(
        sst.groupby_bins("lat", edges, include_lowest=True).mean(),
        expected.transpose("time", "lat_bins", "lon"),
    )

    a, b = xr.DataArray(np.arange(0, 21, 4), dims="a"), xr.DataArray([-np.inf, 0, 1], dims="b")
    weights = abs(DATA.lat) + 0 * DATA.lon
    samples = [it.broadcast_like(DATA).values.ravel() for it in (DATA, DATA % 3 - 1, weights)]
    for given, each in [(weights, samples[2]), (None, None)]:
        found = halocline.histogram(sst, sst % 3 - 1, bins=[a, b], weights=given)
        counts = np.histogram2d(samples[0], samples[1], [a.values, b.values], weights=each)[0]
        np.testing.assert_allclose(found.values, counts, rtol=1e-12)


def test_times_and_lengths_follow_an_archive(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    name, output = fresh(), fresh()
    client.put(name, DATA[:50])
    x = client.latest(name)
    days = x.coordinate("time.days_in_month")
    ((x * days).sum("time") / days.sum() + x.length("time")).save(tmp_path / "plan.json")
    client.put(name, DATA[50:], append_dim="time")
    cluster.run("run", tmp_path / "plan.json", output)
    due = DATA.time.dt.days_in_month
    check(client[output], (DATA * due).sum("time", min_count=1) / due.sum() + 400)


def test_coarsen_leaves_out_missing_labels(client: halocline.Client) -> None:
    data = xr.DataArray(np.arange(6.0), {"floor": ("x", [N, 40, 10, 20, N, N])}, "x")
    check(client.put(fresh(), data).coarsen(x=2).mean(), data.coarsen(x=2).reduce(np.mean))


def test_coarsen_does_not_round_times(client: halocline.Client) -> None:
    hours = ("time", np.array([1 << 23, (1 << 23) + 1], "f4"), {"units": "hours since 1000-01-01"})
    stored = client.put(fresh(), xr.DataArray([1.0, 2.0], {"time": hours}, "time"))
    assert stored.coarsen(time=2).mean().compute().time.dt.minute.item() == 30


def test_concat_spreads_no_label_of_one_part(sst: halocline.Array) -> None:
    x = sst.assign_coords(lead=("time", np.arange(400)))
    for parts in ([x[:2], x[3]], [x[3], x[:2]]):
        assert set(halocline.concat(parts, "time").coords) == set(DATA.coords)


def test_interp_keeps_the_units_of_labels(sst: halocline.Array) -> None:
    attrs = {"units": "degrees_north", "actual_range": [-90, 90]}
    x = sst.assign_coords(lat=("lat", DATA.lat.values, attrs))
    assert x.interp(lat=[0.5]).lat.attrs == {"units": "degrees_north"}


@NEWEST
def test_a_density_is_not_labelled_as_a_salinity(sst: halocline.Array) -> None:
    import gsw  # noqa: PLC0415 - only the newest environment has it.

    salinity = sst.assign_attrs(units="g/kg", standard_name="sea_water_absolute_salinity")
    assert not {"units", "standard_name"} & set(gsw.sigma0(salinity, sst).attrs)


@pytest.mark.parametrize("dtype", ["int64", "uint64"])
def test_extremes_of_huge_integers(client: halocline.Client, dtype: str) -> None:
    cells = np.array([[1, 2, 0, 2], [3, 1, 1, 4]], dtype) + (1 << 60)
    x = client.put(fresh(), xr.DataArray(cells, {"b": [10, 20, 30, 40]}, ("a", "b")))
    assert x.argmax("b").values.tolist() == [1, 3]
    assert x.idxmin("b").values.tolist() == [30, 20]


def test_a_span_between_dates_is_no_date(sst: halocline.Array) -> None:
    last, first = sst.idxmax("time"), sst.idxmin("time")
    assert " since " in (last + 1).attrs["units"]
    for span in (last - first, last / 7, sst.coordinate("time") / 1e9):
        assert not {"units", "calendar"} & set(span.attrs)


def test_dates_meet_only_on_one_clock(sst: halocline.Array) -> None:
    when = sst.idxmax("time").assign_attrs(units="days since 2000-01-01")
    assert (when < when.assign_attrs(units="days since 2000-1-1 00:00:00")).dtype == bool
    later = when.assign_attrs(units="days since 2001-01-01")
    for mixed in (when < later, halocline.concat([when, later], "run"), when.fillna(later)):
        with pytest.raises(Invalid, match="count dates differently"):
            mixed.explain()


REFUSED: dict[str, Call] = {
    "count dates differently": lambda x: x.coordinate("time") == x.idxmax("time"),
    "coordinates differ on 'at'": lambda x: x.isel(lat=TRACK.j, lon=TRACK.i[::-1]),
    "does not run on the cluster": lambda x: np.nextafter(x, 1),
    "index 20 is outside": lambda x: x.isel(lon=[0, 20]),
    'cannot select on "lon"': lambda x: x.sel(lon=[0, 1]),
    "is not the array's": lambda x: x.sel(lon=x.lon[::-1] > 30),
    "of length 2, not 12": lambda x: x.isel(lat=[True, False]),
    "is empty": lambda x: x.where(x.lat > 90, drop=True),
    "cannot be 0": lambda x: x[::0],
    "do not divide": lambda x: x.coarsen(lon=7).mean(),
    "cannot be joined": lambda x: halocline.concat([x, x[:, 1:]], "time"),
    "coordinates differ": lambda x: halocline.concat([x, x[:, ::-1]], "time"),
    "must rise or fall": lambda x: x.isel(lon=[0, 2, 1]).interp(lon=[3]),
    "from 0 to 1": lambda x: x.quantile(90),
    "at most 6": lambda x: x.polyfit("time", 7).polyfit_coefficients,
    "must rise": lambda x: x.groupby_bins("lat", [3, 1]).sum(),
    "cells at once, past the limit": lambda x: (
        x.expand_dims(m=20_000_000).groupby("time.year").quantile(0.5, ["time", "m"], window=3)
    ),
    "bins are past the limit": lambda x: halocline.histogram(x, x, bins=[np.arange(1100)] * 2),
    "past the limit of 1 PiB": lambda x: x.expand_dims(member=1 << 39),
    "pad: this lists something for each": lambda x: x.pad(lon=1 << 40),
}


@pytest.mark.parametrize("message", REFUSED)
def test_refusals(sst: halocline.Array, message: str) -> None:
    with pytest.raises(Invalid, match=message):
        REFUSED[message](sst).explain()
