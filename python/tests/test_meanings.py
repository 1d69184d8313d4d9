"""No step takes a number for what it is not, and no call quietly does something else."""

import datetime
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halocline
from support import fresh, run, sea

Call = Callable[[Any], Any]
DATA = sea(70, 2, 6).fillna(0).assign_coords(lon=np.arange(6) * 60.0)


def line(client: halocline.Client, labels: Any, **attrs: str) -> Any:
    """The cells 0, 1 and so on, along `z`."""
    cells = np.arange(float(len(labels)))
    return client.put(fresh(), xr.DataArray(cells, {"z": ("z", labels, attrs)}, "z"))


@pytest.fixture
def sst(client: halocline.Client) -> Any:
    return client.put(fresh(), DATA)


@pytest.mark.parametrize(
    "call",
    [
        lambda cm, m, _: cm.interp_like(m),
        lambda cm, m, _: cm.interp(z=m.z[0]),
        lambda cm, m, _: cm.transform("z", m.z.rename(z="level"), target_data=cm.coordinate("z")),
        lambda cm, m, bare: halocline.concat([bare, m, cm], "z"),
        lambda cm, m, _: halocline.concat([cm.max(), cm.min()], cm.z).interp(z=m.z),
        lambda cm, m, _: cm.max().expand_dims(z=cm.z).interp(z=m.z),
    ],
)
def test_metres_are_not_centimetres(client: halocline.Client, call: Callable[..., Any]) -> None:
    cm, m = line(client, [0.0, 5000], units="cm"), line(client, [10.0, 30], units="m")
    with pytest.raises(halocline.Invalid, match="units are"):
        call(cm, m, line(client, [1.0, 2])).compute()


def test_hours_are_not_days(client: halocline.Client) -> None:
    days, hours = line(client, [0.0, 1], units="days"), line(client, [6.0, 12], units="hours")
    assert days.interp_like(hours).values.tolist() == [0.25, 0.5]
    joined = halocline.concat([days, hours], "z").z
    assert (joined.values.tolist(), joined.units) == ([0, 24, 6, 12], "hours")


def test_times_that_give_no_dates_are_joined_in_the_same_units(client: halocline.Client) -> None:
    months = line(client, [0.5, 1.5, 2.5], units="months since 1960-01-01")
    assert halocline.concat([months[2:], months[:1]], "z").z.values.tolist() == [2.5, 0.5]


def test_durations_in_other_units_are_refused(client: halocline.Client, sst: Any) -> None:
    often, daily = (line(client, pd.to_timedelta([0, hours], "h")) for hours in (6, 24))
    for plan in [
        often.idxmax("z") - daily.idxmax("z"),
        often.coordinate("z") == often.idxmax("z"),
        sst.idxmax("time") + often.idxmax("z"),
    ]:
        with pytest.raises(halocline.Invalid, match="differently"):
            plan.compute()


def test_only_some_steps_give_dates(sst: Any) -> None:
    peak = run(sst.idxmax("time"))
    dates = [peak + 1, peak.mean("lon"), peak.rolling(lon=2).max(), peak.smooth(["lat", "lon"])]
    numbers = [peak / 7, peak * 24, peak // 7, peak % 7, 9 - peak, -peak, peak.diff("lon")]
    numbers += [peak.sum("lon"), peak.cumsum("lon"), peak.rolling(lon=3).std()]
    numbers += [peak.coarsen(lon=2).sum(), sst.idxmax("time").std("lon", keep_attrs=True)]
    assert all("since" in run(it).attrs["units"] for it in dates)
    assert [str(it) for it in numbers if "units" in run(it).attrs] == []


def test_a_fit_is_evaluated_at_the_dates_that_a_plan_gives(sst: Any) -> None:
    got = halocline.polyval(sst.idxmax("time"), sst.polyfit("time", 1).polyfit_coefficients)
    due = xr.polyval(DATA.idxmax("time"), DATA.polyfit("time", 1).polyfit_coefficients)
    np.testing.assert_allclose(got.values, due, 1e-5)


def test_interp_finds_the_arrays_own_rounded_dates(client: halocline.Client) -> None:
    x = line(client, np.arange(1, 6) / 3, units="seconds since 1850-01-01", calendar="noleap")
    assert x.interp(z=x.z).values.tolist() == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("other", [pd.Timestamp("2007"), datetime.date(2007, 1, 1), "DJF"])
def test_equality_with_a_date_or_text_raises(sst: Any, other: object) -> None:
    for compare in [lambda x: x == other, lambda x: other != x]:
        with pytest.raises(halocline.Invalid, match="cannot be compared"):
            sst.coordinate("time").pipe(compare)


def test_a_list_keeps_the_rules_for_one_label(client: halocline.Client, sst: Any) -> None:
    with pytest.raises(halocline.Invalid, match="is written 240"):
        sst.sel(lon=[60, -120], method="nearest").compute()
    times = np.array(["2001-01-01", "NaT"], "M8[ns]")
    with pytest.raises(halocline.Invalid, match="missing"):
        line(client, times).sel(z=times).compute()
    model = line(client, [0, 59, 60], units="days since 2000-01-01", calendar="noleap")
    for x in model, client.latest(model.name):
        assert run(x.sel(z=["2000-03-02", "2000-01-01"])).read().tolist() == [2, 0]
        assert run(x.interp(z=["2000-03-01T12:00"])).read().tolist() == [1.5]


def test_a_range_of_durations_covers_its_last_unit(client: halocline.Client) -> None:
    rain = line(client, pd.to_timedelta(np.arange(16) * 6, "h"))
    assert rain.sel(z=slice("1D", "2D")).values.tolist() == list(range(4, 12))
    assert rain.sel(z=slice("24h", pd.Timedelta(days=2))).values.tolist() == list(range(4, 9))


@pytest.mark.parametrize(
    "call",
    [
        lambda x: x.shift(time=np.timedelta64(2, "M")),
        lambda x: x.coarsen(time=np.timedelta64(2, "ns")).mean(),
        lambda x: x.sum("time").groupby(DATA.time.dt.season).sum(),
        lambda x: x.groupby_bins("lat", [-90, 0, 90]).count("lon"),
    ],
)
def test_a_call_that_would_be_misread_is_refused(sst: Any, call: Call) -> None:
    with pytest.raises(halocline.Invalid):
        call(sst).compute()


@pytest.mark.parametrize(
    "call",
    [
        lambda x: x.expand_dims(dim=["member", "run"]),
        lambda x: x.coarsen(dim={"lat": 2}).max(),
        lambda x: x.isel(indexers={"lat": 1}),
        lambda x: (x * 0 + 20240100).isin([20240101]),
        lambda x: x.quantile([0.1, 0.9], "time").median("lon"),
        lambda x: x.quantile([0.1, 0.9], "time").median("quantile"),
        lambda x: x.quantile(0.9, "time").median("lon"),
        lambda x: x.isel(lon=xr.DataArray([3, 1], {"station": ["a", "b"]}), drop=True),
    ],
)
def test_a_call_does_what_xarrays_does(sst: Any, call: Call) -> None:
    xr.testing.assert_allclose(call(sst).compute(), call(DATA))


def test_a_pool_that_passes_an_end_is_missing_without_skipna(sst: Any) -> None:
    got = sst.groupby("time.month").quantile(0.5, window=4, skipna=False)
    pools = DATA.rolling(time=4, center=True).construct("w").groupby("time.month")
    np.testing.assert_allclose(got.values, pools.quantile(0.5, ["time", "w"], skipna=False))


def test_groups_are_named_for_their_key(client: halocline.Client, sst: Any) -> None:
    basin = client.put(fresh(), xr.Dataset({"basin": DATA.lon // 180}))["basin"]
    assert "basin" in sst.groupby(basin).mean().dims
    assert "month" in sst.groupby(sst.coordinate("time.month")).mean().dims


def test_numpy_does_not_call_an_unread_plan_different(sst: Any) -> None:
    assert np.array_equal(sst, DATA)
    with pytest.raises(halocline.Invalid, match="compute"):
        np.array_equal(sst + 0, DATA)


def test_differences_of_dates_meet_only_in_one_unit(client: halocline.Client) -> None:
    def span(*hours: int) -> Any:
        times = np.datetime64("2020", "ns") + np.array(hours, "m8[h]")
        array = client.put(fresh(), xr.DataArray([1.0, 2, 3], {"time": times}))
        return array.idxmax("time") - array.idxmin("time"), array.cumidxmax("time").diff("time")

    (days, daily), (hours, _) = span(0, 24, 48), span(0, 6, 12)
    for own in days, run(daily), daily.sum("time"):
        with pytest.raises(halocline.Invalid, match="days in one and hours in the other"):
            (own > hours).compute()
    assert (days * 24 - hours).item() == 36
    assert (run(run(daily) * 24) - hours).values.tolist() == [12, 12]


def test_a_fit_along_digits_reads_bare_numbers_as_digits(client: halocline.Client) -> None:
    time = "time", [20200130.0, 20200131, 20200201], {"units": "day as %Y%m%d.%f"}
    cells = client.put(fresh(), xr.DataArray([1.0, 2, 3], {"time": time}, "time"))
    fit = cells.polyfit("time", 1).polyfit_coefficients
    for coeffs in fit, run(fit):
        got = halocline.polyval(xr.DataArray([20200202.0], dims="time"), coeffs).compute()
        np.testing.assert_allclose(got, [4])
        assert "fit_units" not in got.attrs


def square(side: int) -> xr.DataArray:
    axis = np.arange(float(side))
    return xr.DataArray(np.arange(side**2.0).reshape(side, side), {"lat": axis, "lon": axis})


def taking(columns: Any) -> xr.Dataset:
    """Weights as xESMF writes them, by which each cell takes one other."""
    lists = {"row": np.arange(len(columns)) + 1, "col": columns + 1, "S": np.ones(len(columns))}
    return xr.Dataset({name: ("n_s", it) for name, it in lists.items()})


def test_weights_of_another_grid_are_refused(client: halocline.Client) -> None:
    source, same = client.put(fresh(), square(8)), taking(np.arange(64))
    with pytest.raises(halocline.Invalid, match="not for these grids"):
        halocline.Regridder(source, square(4), weights=taking(np.arange(16)))
    for moved in square(8)[::-1], square(8).roll(lon=4, roll_coords=True):
        with pytest.raises(halocline.Invalid, match="not for these grids"):
            halocline.Regridder(source, moved, weights=same)


def along_one_axis(old: Any, new: Any, method: str) -> Any:
    if method != "conservative":
        gaps = abs(new[:, None] - old)
        return np.eye(len(old))[gaps.argmin(1)] if method == "nearest" else (1 - gaps).clip(0)
    half = (new[1] - new[0]) / 2
    shared = np.minimum.outer(new + half, old + 0.5) - np.maximum.outer(new - half, old - 0.5)
    return shared.clip(0) / half / 2


@pytest.mark.parametrize("step", [0.4, 1.0, 3.0])
@pytest.mark.parametrize("method", ["nearest", "bilinear", "conservative"])
def test_weights_of_a_shifted_grid_are_refused(
    client: halocline.Client, method: str, step: float
) -> None:
    old, new = np.arange(24.0), np.arange(1.25, 22, step)
    matrix = np.kron(*[along_one_axis(old, new, method)] * 2)
    rows, columns = matrix.nonzero()
    weights = taking(columns).assign(row=("n_s", rows + 1), S=("n_s", matrix[rows, columns]))
    target, cells = xr.Dataset(coords={"lat": new, "lon": new}), square(24)
    source = client.put(fresh(), cells)
    got = halocline.Regridder(source, target, weights=weights)(source).values
    np.testing.assert_allclose(got.ravel(), matrix @ cells.values.ravel())
    halves = [{"lon": old + 0.5}] if method == "bilinear" else []
    for moved in {"lon": old + 1}, {"lat": old - 1}, *halves:
        shifted = client.put(fresh(), cells.assign_coords(moved))
        with pytest.raises(halocline.Invalid, match="not for these grids"):
            halocline.Regridder(shifted, target, weights=weights)


def test_a_grid_is_checked_whatever_its_coordinates_are_called(client: halocline.Client) -> None:
    cells = square(8).rename(lat="yt", lon="xt")
    cells.yt.attrs["units"], cells.xt.attrs["standard_name"] = "degrees_N", "longitude"
    source, dims = client.put(fresh(), cells), ["yt", "xt"]
    with pytest.raises(halocline.Invalid, match="not for these grids"):
        halocline.Regridder(source, square(4), weights=taking(np.arange(16)), dims=dims)
    same = halocline.Regridder(source, square(8), weights=taking(np.arange(64)), dims=dims)
    np.testing.assert_array_equal(same(source).values, cells)


def test_cells_beyond_the_source_or_its_mask_may_take_from_afar(client: halocline.Client) -> None:
    sea_cells = square(8)[:2]
    due = sea_cells.sel(lat=np.arange(20.0), lon=np.arange(20.0), method="nearest").values
    source, weights = client.put(fresh(), square(8)), taking(due.ravel().astype(int))

    def regrid(_: int) -> Any:
        return halocline.Regridder(source, square(20), weights=weights)(source).values

    with ThreadPoolExecutor(4) as threads:
        np.testing.assert_array_equal(list(threads.map(regrid, range(4))), [due] * 4)


def test_integers_in_bins_are_exact_or_fail_the_job(client: halocline.Client) -> None:
    cells = xr.DataArray([2**60 + 1, -(2**60), 5], {"y": [0.0, 1, 2]})
    groups = client.put(fresh(), cells).groupby_bins("y", [-1, 1.5, 3, 9])
    np.testing.assert_array_equal(groups.sum().values, [1, 5, np.nan])
    with pytest.raises(halocline.JobFailed, match="float64"):
        groups.max().compute()


def test_lists_take_what_xarray_takes(client: halocline.Client) -> None:
    times = pd.date_range("2000", periods=70_000, freq="h")
    assert line(client, times).sel(z=times[::-1])[0].item() == len(times) - 1
    leads = line(client, pd.to_timedelta([0, 36], "h"))
    assert leads.sel(z=["1 days 12:00:00"]).item() == 1
    assert leads.drop_vars("z").sel(z=[1]).item() == 1


def test_half_a_duration_is_a_duration(client: halocline.Client) -> None:
    leads = line(client, pd.to_timedelta([0, 36], "h"))
    assert (leads.idxmax("z") / 2).units == "hours"
    assert "units" not in (leads.coordinate("z") / 3.6e12).attrs


def test_two_spellings_of_a_unit_need_no_conversion(client: halocline.Client) -> None:
    parts = [line(client, [1.1], units="s"), line(client, [2.2], units="seconds")]
    assert halocline.concat(parts, "z").z.values.tolist() == [1.1, 2.2]


def test_further_coordinates_in_digits_are_kept(client: halocline.Client) -> None:
    day = "z", [20000131, 20000202], {"units": "YYYYMMDD"}
    hour = "z", [2000013100, 2000013112], {"units": "YYYYMMDDHH"}
    x = line(client, [0, 2]).assign_coords(day=day, hour=hour)
    for plan in x.coarsen(z=2).mean(), x.interp(z=[1]):
        assert (plan.day.item(), plan.hour.item()) == (20000201, 2000013106)


def last(client: halocline.Client, labels: Any) -> halocline.Plan:
    return client.put(fresh(), xr.DataArray([0.0, 1], {"z": labels})).idxmax("z")


def test_a_date_plus_a_duration_is_a_date(client: halocline.Client) -> None:
    date = last(client, pd.date_range("2020", periods=2))
    lead = last(client, pd.to_timedelta([1, 3], "D"))
    for valid in date + lead, lead + date:
        assert xr.decode_cf(valid.compute().to_dataset(name="v")).v == np.datetime64("2020-01-05")


def test_plain_hours_are_not_added_as_days(client: halocline.Client) -> None:
    def stored(value: float, units: str) -> Any:
        return client.put(fresh(), xr.DataArray([value], dims="run")).assign_attrs(units=units)

    date, hours = stored(1, "days since 2000-01-01"), stored(12, "hours")
    skill = stored(0.9, "1")
    scaled = hours.where(skill * 100 > 50), hours * (skill > 0.5), 2 * hours, 24 / hours
    others = (date + it for it in scaled)
    for wrong in date + hours, hours + date, date - hours, (date - date) + hours, *others:
        with pytest.raises(halocline.Invalid, match="count time differently"):
            wrong.compute()
    for lead in (
        hours / 24,
        hours * (1 / 24),
        hours // 24 + 0.5,
        hours * 60 / 1440,
        np.floor(hours / 24) + 0.5,
        abs(-(hours / 24)).fillna(0).clip(0, 9),
        hours.astype("float32") * (1 / 24),
        (hours / 24).cumsum("run").assign_attrs(units="days"),
        stored(0.5, "day"),
        stored(0.5, "1"),
    ):
        assert (date + lead).values == 1.5
    assert (hours + stored(1, "days")).values == 13


def test_converted_hours_no_longer_say_hours(client: halocline.Client) -> None:
    def stored(value: float, units: str) -> Any:
        return client.put(fresh(), xr.DataArray([value], dims="run", attrs={"units": units}))

    date, hours = stored(1, "days since 2000-01-01"), stored(12, "hours")
    days = hours / 24
    kept = days.submit(fresh()).result()
    for lead in (
        days.mean("run"),
        days.cumsum("run"),
        days.where(days > 0),
        kept,
        hours / np.int8(24),
    ):
        assert "units" not in lead.attrs
        assert (date + lead).values == 1.5
        with pytest.raises(halocline.Invalid, match="count time differently"):
            (stored(1, "minutes since 2000-01-01") + lead).compute()
    assert (hours * 2).units == "hours"
    assert (stored(12, "m") / 24).units == "m"
    assert days.assign_attrs(units="days").attrs == {"units": "days"}
    assert not (days > 0).attrs


def test_a_conversion_counts_only_since_the_units_were_given(client: halocline.Client) -> None:
    cell = client.put(fresh(), xr.DataArray([3600.0], dims="run"))
    date = cell.assign_attrs(units="hours since 2000-01-01")
    minutes = (cell.assign_attrs(units="seconds") / 60).assign_attrs(units="minutes")
    with pytest.raises(halocline.Invalid, match="count time differently"):
        (date + minutes).compute()
    assert (date + minutes / 60).values == 3601


def test_any_multiple_of_hours_is_in_hours(client: halocline.Client) -> None:
    date = last(client, pd.date_range("2020", periods=2))
    lead = last(client, pd.to_timedelta([6, 36], "h"))
    for part in lead * np.float64(0.5), np.float64(0.5) * lead, lead // 2, lead % 24:
        with pytest.raises(halocline.Invalid, match="count time differently"):
            (date + part).compute()


def test_rounded_spans_and_spreads_keep_their_unit(client: halocline.Client) -> None:
    dates = last(client, pd.date_range("2020", periods=2)).expand_dims(x=2)
    for span in (dates - dates).round(), dates.std(), dates.rolling(x=2).std():
        assert span.attrs.get("span_units") == "days"


def test_a_fit_along_digits_refuses_other_dates(client: halocline.Client) -> None:
    time = "time", [20200101, 20200102], {"units": "YYYYMMDD"}
    fit = client.put(fresh(), xr.DataArray([1.0, 2], {"time": time}, "time")).polyfit("time", 1)
    days = xr.DataArray(pd.date_range("2020", periods=2), dims="time")
    with pytest.raises(halocline.Invalid, match="YYYYMMDD"):
        halocline.polyval(days, fit.polyfit_coefficients)


@pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")
@pytest.mark.parametrize("land", [[0, 1], [2, 3]])
def test_every_block_of_dates_has_one_type(client: halocline.Client, land: list[int]) -> None:
    (cells := np.ones((2, 4)))[:, land] = np.nan
    time = "time", [17522904.0, 17522928], {"units": "hours since 1-1-1"}
    sst = client.put(fresh(), xr.DataArray(cells, {"time": time}, ["time", "x"]))
    peak = halocline.Dataset({"when": sst.idxmax("time")}).store(fresh())
    for when in peak.to_xarray(chunks={"x": 2}).when, peak.compute().when:
        assert np.flatnonzero(when.isnull()).tolist() == land
        assert {str(it)[:10] for it in np.delete(when.values, land)} == {"2000-01-01"}


def test_masked_arrays_with_nothing_masked_stay_integers(client: halocline.Client) -> None:
    array = client.put(fresh(), xr.DataArray([1.0, 2, 3], dims="x"))
    assert array.isel(x=np.ma.masked_array([2, 0])).values.tolist() == [3, 1]


def test_one_variable_of_two_datasets_has_a_histogram(client: halocline.Client) -> None:
    names = [fresh(), fresh()]
    model, obs = (client.put(it, xr.Dataset({"t": ("x", [0.2, 0.7, 0.8])}))["t"] for it in names)
    counts = halocline.histogram(model, obs, bins=[[0, 0.5, 1]] * 2).compute()
    assert counts.dims == tuple(f"{it}.t_bin" for it in names)
    assert counts.values.tolist() == [[1, 0], [0, 2]]


def test_a_remainder_or_a_fraction_of_hours_is_in_hours(client: halocline.Client) -> None:
    date = last(client, pd.date_range("2020", periods=2))
    lead = last(client, pd.to_timedelta([6, 36], "h"))
    halves = [xr.DataArray(0.5, attrs={"units": it}) for it in ("1", "fraction", "")]
    for part in np.fmod(lead, 24), np.copysign(lead, -1), *(lead * it for it in halves):
        with pytest.raises(halocline.Invalid, match="count time differently"):
            (date + part).compute()


def test_a_duration_over_a_span_is_a_number(client: halocline.Client) -> None:
    date = last(client, pd.date_range("2020", periods=2, freq="h"))
    lead = last(client, pd.to_timedelta([6, 36], "h"))
    for ratio in lead // (date - date), lead / (date - date):
        assert "units" not in ratio.attrs


def test_a_fit_along_digits_takes_any_spelling_of_them(client: halocline.Client) -> None:
    time = "time", [20200131, 20200201], {"units": "YYYYMMDD"}
    fit = client.put(fresh(), xr.DataArray([1.0, 2], {"time": time}, "time")).polyfit("time", 1)
    for units in "yyyymmdd", "day as %Y%m%d.%f":
        days = xr.DataArray([20200202], dims="time", attrs={"units": units})
        assert halocline.polyval(days, fit.polyfit_coefficients).values == pytest.approx([3])
    others = {"units": "YYYYMM"}, {"units": "days since 1-1-1"}, {"calendar": "proleptic_gregorian"}
    for attrs in others:
        with pytest.raises(halocline.Invalid, match="count dates differently"):
            halocline.polyval(days.assign_attrs(attrs), fit.polyfit_coefficients)


@pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")
@pytest.mark.parametrize("chunks", [None, {"x": 1}])
def test_dates_that_run_past_2262_are_read_lazily(client: halocline.Client, chunks: Any) -> None:
    when = "x", [1.0, 109000], {"units": "days since 2000-01-01"}
    dates = client.put(fresh(), xr.Dataset({"when": when})).to_xarray(chunks=chunks).when
    assert [str(it)[:10] for it in dates.values] == ["2000-01-02", "2298-06-07"]


@pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")
def test_lazy_dates_from_an_old_origin_may_begin_with_land(client: halocline.Client) -> None:
    when = "x", [np.nan, 17522904.0, np.nan], {"units": "hours since 1-1-1"}
    dates = client.put(fresh(), xr.Dataset({"when": when})).to_xarray().when.load()
    assert dates.dt.year[1] == 2000


def test_a_bay_may_take_from_the_nearest_sea(client: halocline.Client) -> None:
    old, lat, lon = np.arange(24.0), np.arange(10.05, 12, 0.1), np.arange(12.65, 14, 0.1)
    columns = np.repeat(lat.round().astype(int) * len(old) + 12, len(lon))
    source, target = client.put(fresh(), square(24)), xr.Dataset(coords={"lat": lat, "lon": lon})
    got = halocline.Regridder(source, target, weights=taking(columns))(source).values
    assert got.ravel().tolist() == square(24).values.ravel()[columns].tolist()


def test_pad_takes_keep_attrs(client: halocline.Client) -> None:
    array = client.put(fresh(), xr.DataArray([1.0], dims="x", attrs={"units": "K"}))
    assert [array.pad(x=1, keep_attrs=it).attrs for it in (True, False)] == [{"units": "K"}, {}]


def test_weights_of_a_fine_box_nearby_are_refused(client: halocline.Client) -> None:
    old, new = np.arange(24.0), np.arange(10.05, 11, 0.1)
    matrix = np.kron(*[along_one_axis(old, new, "bilinear")] * 2)
    rows, columns = matrix.nonzero()
    weights = taking(columns).assign(row=("n_s", rows + 1), S=("n_s", matrix[rows, columns]))
    target = xr.Dataset(coords={"lat": new, "lon": new + 2})
    with pytest.raises(halocline.Invalid, match="most of the target's cells"):
        halocline.Regridder(client.put(fresh(), square(24)), target, weights=weights)


TIMES = [
    {"units": "days since 2000-01-01", "calendar": "noleap"},
    {"units": "nanoseconds", "dtype": "timedelta64[ns]"},
    {"span_units": "days"},
]


@pytest.mark.parametrize("time", [np.datetime64("2000-01-05", "ns"), np.timedelta64(5, "ns")])
def test_a_time_is_not_taken_for_a_constant(client: halocline.Client, time: Any) -> None:
    dates = client.put(fresh(), xr.DataArray([1.0, np.nan], dims="x", attrs=TIMES[0]))
    calls: list[Call] = [
        lambda it: dates.pad(x=1, constant_values=it),
        lambda it: dates.stencil([it], "x"),
        lambda it: dates.shift(x=1, fill_value=it),
        lambda it: dates.where(dates > 0, it),
        lambda it: dates.isin([it]),
        dates.fillna,
        dates.clip,
    ]
    for call in calls:
        with pytest.raises(halocline.Invalid):
            call(time)
    padded = dates.pad(x=(1, 0), constant_values=time.dtype.type("NaT", "ns"))
    np.testing.assert_array_equal(padded.values, [np.nan, 1, np.nan])


@pytest.mark.parametrize(
    "call",
    [
        lambda x, levels: x.interp(z=levels),
        lambda x, levels: x.interp(z=levels[0]),
        lambda x, levels: x.interp_like(xr.DataArray([0, 0, 0], {"z": levels})),
        lambda x, levels: x.transform("z", levels[:2], target_data=x.coordinate("z")),
    ],
)
def test_new_labels_are_decoded(client: halocline.Client, call: Callable[..., Any]) -> None:
    packing = {"scale_factor": 0.5, "_FillValue": 4, "valid_max": 2, "units": "m"}
    levels = xr.DataArray(np.array([1, 3, 4], "int16"), dims="z", attrs=packing)
    got = call(line(client, [0.0, 1, 2, 3, 4], units="m"), levels).compute()
    for values in got.values, got.z.values:
        np.testing.assert_array_equal(values.ravel(), [0.5, 1.5, np.nan][: got.size])
    assert got.z.attrs == {"units": "m"}


def test_written_labels_keep_no_packing(client: halocline.Client) -> None:
    z = {"name": "z", "dims": ["z"], "dtype": "int8", "data": [1], "attrs": {"scale_factor": 9}}
    got = line(client, [0.0, 2])._then("interp", coords=[z]).compute()
    assert (got.item(), got.z.item(), got.z.attrs) == (0.5, 1, {})


@pytest.mark.parametrize("attrs", [*TIMES, {"units": "YYYYMMDD"}, {"units": "m", "note": "kept"}])
@pytest.mark.parametrize("dtype", ["float32", "int32"])
def test_every_mean_means_the_same(client: halocline.Client, attrs: Any, dtype: str) -> None:
    cells = xr.DataArray(np.arange(6, dtype=dtype).reshape(2, 3), dims=["y", "x"], attrs=attrs)
    stored = client.put(fresh(), cells)
    calls: list[Call] = [
        lambda x: x.rolling(y=2, x=2, min_periods=1).mean(),
        lambda x: x.cumulative("x").mean(),
    ]
    due = stored.mean("x")
    for call in calls:
        got = call(stored).compute()
        np.testing.assert_array_equal(got, call(cells))
        got.attrs.pop("history")
        assert got.attrs == {name: it for name, it in due.attrs.items() if name != "history"}
        assert got.dtype == due.dtype


def test_groups_of_dates_are_labelled_by_dates(client: halocline.Client) -> None:
    days = xr.DataArray([3.0, 1, 3], dims="z", name="day", attrs={"units": "days since 2000-01-01"})
    cells = line(client, pd.to_datetime(["2000-01-04", "2000-01-02", "2000-01-04"]))
    for key in client.put(fresh(), days), days, cells.coordinate("z"), [days.astype(int)]:
        got = cells.groupby(key).sum().compute()
        assert got.values.tolist() == [1, 2]
        assert [str(it)[:10] for it in got[got.dims[0]].values] == ["2000-01-02", "2000-01-04"]


def test_groups_of_whole_numbers_keep_their_meaning(client: halocline.Client) -> None:
    day = "z", [20000131, 20000131, 20000201], {"units": "YYYYMMDD"}
    digits = line(client, [0, 1, 2]).assign_coords(day=day).groupby("day")
    means = digits.mean()
    assert means.day.attrs == (digits - means).day.attrs == {"units": "YYYYMMDD"}
    assert (digits - means).values.tolist() == [-0.5, 0.5, 0]


def test_latest_is_detrended_along_digits(client: halocline.Client) -> None:
    time = "time", [20000130, 20000131, 20000201, 20000202], {"units": "YYYYMMDD"}
    cells, name = xr.DataArray(np.arange(4.0), {"time": time}), fresh()
    client.put(name, cells[:3])
    sst = client.latest(name)
    fit = sst.polyfit("time", 1).polyfit_coefficients
    rest = sst - halocline.polyval(sst.coordinate("time"), fit)
    client.put(name, cells[3:], append_dim="time")
    np.testing.assert_allclose(run(rest).read(), np.zeros(4), atol=1e-6)
    with pytest.raises(halocline.Invalid, match="count dates differently"):
        halocline.polyval(xr.DataArray([200002], dims="time", attrs={"units": "YYYYMM"}), fit)
