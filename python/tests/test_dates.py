"""Dates have one reading: the client, selections, exports and Zarr URLs all give the same ones."""

import datetime
from collections.abc import Callable
from dataclasses import dataclass
from fractions import Fraction
from pathlib import Path
from typing import Any

import cftime
import netCDF4
import numpy as np
import pytest
import xarray as xr
from hypothesis import given, settings
from hypothesis import strategies as st
from numpy.typing import NDArray

import halocline
from conftest import Cluster
from halocline._backend import Backend
from needs import NEWEST
from support import N, assert_same, fresh

pytestmark = [
    pytest.mark.filterwarnings("ignore::xarray.SerializationWarning"),
    pytest.mark.filterwarnings("ignore:Consolidated metadata"),
    pytest.mark.filterwarnings("ignore::cftime.CFWarning"),
]

SECOND = 10**9
NOT_A_TIME = np.iinfo("int64").min
#: The nanoseconds in each spelling of a unit.
UNITS = {
    "weeks": 604_800 * SECOND,
    "days": 86_400 * SECOND,
    "Day": 86_400 * SECOND,
    "hours": 3600 * SECOND,
    "hrs": 3600 * SECOND,
    "minutes": 60 * SECOND,
    "seconds": SECOND,
    "s": SECOND,
    "milliseconds": 10**6,
    "microseconds": 1000,
    "nanoseconds": 1,
}
#: Each spelling of an origin, and the year, month, day, hour and minute that it means in UTC.
ORIGINS = {
    "1970-01-01": (1970, 1, 1, 0, 0),
    "1850-1-1 0:0:0": (1850, 1, 1, 0, 0),
    "1-1-1 00:00:0.0": (1, 1, 1, 0, 0),
    "0001-01-01": (1, 1, 1, 0, 0),
    "1582-10-01": (1582, 10, 1, 0, 0),
    "2300-02-03T04:05": (2300, 2, 3, 4, 5),
    "2000-01-02 00:00:00 UTC+8": (2000, 1, 1, 16, 0),
    "2000-01-02 00:00:00 GMT-3": (2000, 1, 2, 3, 0),
    "2000-01-02T05:30:00+0530": (2000, 1, 2, 0, 0),
    "1992-10-8 15:15:00.0 -6:00": (1992, 10, 8, 21, 15),
    "2000-01-02 06:00 2": (2000, 1, 2, 4, 0),
    "2000-01-02T03:00:00Z": (2000, 1, 2, 3, 0),
    "2000-01-02 12": (2000, 1, 2, 12, 0),
    "02-JAN-1990": (1990, 1, 2, 0, 0),
    "15-Feb-1901 06:00:00": (1901, 2, 15, 6, 0),
    "March 4, 1990": (1990, 3, 4, 0, 0),
    "1990/03/04": (1990, 3, 4, 0, 0),
    "1990-03-04_06:00:00": (1990, 3, 4, 6, 0),
    "19900304T0630": (1990, 3, 4, 6, 30),
    "1990-03": (1990, 3, 1, 0, 0),
}
CALENDARS = [None, "Gregorian", "proleptic_gregorian", "julian", "365_day", "all_leap", "360_day"]


def stored(
    client: halocline.Client, times: Any, units: str | None, calendar: str | None = None
) -> halocline.Array:
    """Cell k holds k. Times go up as numbers, so nothing in Python has read their units."""
    attrs = {name: it for name, it in {"units": units, "calendar": calendar}.items() if it}
    data = xr.DataArray(np.arange(len(times)), {"time": ("time", times, attrs)})
    return client.put(fresh(), data)


def since_1970(dates: NDArray[Any]) -> list[int | None]:
    """Nanoseconds in the dates' own calendar, whichever type holds them."""
    if dates.dtype.kind == "M":
        return [None if np.isnat(it) else int(it.astype("M8[ns]").astype(int)) for it in dates]
    tick = datetime.timedelta(microseconds=1)
    return [None if it is None else (it - _epoch(it.calendar)) // tick * 1000 for it in dates]


def _epoch(calendar: str) -> cftime.datetime:
    return cftime.datetime(1970, 1, 1, calendar=calendar)


@dataclass(frozen=True)
class Axis:
    """A time coordinate, and the nanoseconds since 1970 that each of its numbers stands for."""

    times: NDArray[Any]
    units: str
    calendar: str | None
    meant: list[Fraction | None]
    #: How far a date may be from that: a float's precision, and the microsecond of cftime.
    slack: float


@st.composite
def axes(draw: st.DrawFn) -> Axis:
    unit, origin = draw(st.sampled_from([*UNITS])), draw(st.sampled_from([*ORIGINS]))
    calendar, step = draw(st.sampled_from(CALENDARS)), UNITS[unit]
    dtype = np.dtype(draw(st.sampled_from(["f4", "f8", "f8", "i2", "i4", "u4", "i8", "i8"])))
    name = (calendar or "standard").lower()
    zero = cftime.datetime(*ORIGINS[origin], calendar=name) - _epoch(name)
    zero_ns = zero // datetime.timedelta(microseconds=1) * 1000

    years = draw(st.sampled_from([0, 0, 1, 30, 150, 2000]))
    most = np.iinfo(dtype).max // 2 if dtype.kind != "f" else 2 ** np.finfo(dtype).nmant // 4096
    first = min(years * 365 * UNITS["days"] // step, most)
    # cftime cannot tell times apart that are in one microsecond.
    stride = 1001 if step == 1 else draw(st.sampled_from([1, 7, 30]))
    times = np.array([first + stride * k for k in range(5)], dtype)
    if dtype.kind == "f" and step > 1000:
        times = (first + np.arange(5) * draw(st.sampled_from([1, 0.25, 1 / 24, 0.1]))).astype(dtype)
    if draw(st.booleans()):
        times = times[::-1]
    meant: list[Any] = [zero_ns + step * Fraction(it.item()) for it in times]
    if (dtype.kind == "f" or dtype == "i8") and draw(st.integers(0, 3)) == 0:
        gap = draw(st.integers(0, 4))
        times[gap], meant[gap] = N if dtype.kind == "f" else NOT_A_TIME, None
    precision = np.spacing(float(first + 5)) * step if dtype.kind == "f" else 0
    return Axis(times, f"{unit} since {origin}", calendar, meant, 1000 + precision)


def typed(date: Any) -> str:
    """A label as a user would copy it to the command line."""
    return str(date) if isinstance(date, np.datetime64) else date.isoformat(timespec="microseconds")


@NEWEST  # Old releases of xarray and cftime cannot open a file with a missing time.
@settings(deadline=None, derandomize=True, database=None, max_examples=200)
@given(axis=axes())
def test_every_label_shown_selects_its_own_cell(
    cluster: Cluster, client: halocline.Client, tmp_path_factory: pytest.TempPathFactory, axis: Axis
) -> None:
    array = stored(client, axis.times, axis.units, axis.calendar)
    shown = since_1970(array.time.values)
    present = [k for k, meant in enumerate(axis.meant) if meant is not None]
    for k, meant in enumerate(axis.meant):
        if meant is None:
            assert shown[k] is None
            with pytest.raises(halocline.Invalid, match="missing is no position"):
                array.sel(time=array.time[k]).read()
            continue
        assert abs(shown[k] - meant) <= axis.slack  # type: ignore[operator]
        assert_same(array.sel(time=array.time[k]).read(), np.array(k))
        if len(present) == len(shown):
            assert array.sel(time=slice(array.time[k], None)).read()[0] == k
            assert array.sel(time=slice(array.time[k])).read()[-1] == k
            assert array.sel(time=array.time[k], method="pad").read() == k
    assert since_1970((array + 1).time.values) == shown

    folder, k = tmp_path_factory.mktemp("dates"), present[2]
    label = typed(array.time.values[k])
    cluster.run("export", array.name, folder / "one.nc", f"--sel=time={label}")
    one = xr.load_dataset(folder / "one.nc")
    assert one[array.name].values.ravel().tolist() == [k]
    assert since_1970(one.time.values.ravel()) == [shown[k]]

    array.to_netcdf(folder / "all.nc")
    again = client.put(fresh(), array.to_xarray())
    for copy in xr.load_dataset(folder / "all.nc"), xr.open_zarr(array.zarr_url()), again:
        times = copy.time.values
        if times.dtype.kind == "f":
            # xarray has no missing value among cftime's dates, so it is left the numbers.
            assert None in shown
            calendar = copy.time.attrs.get("calendar", "standard")
            dates = cftime.num2date(np.nan_to_num(times), copy.time.units, calendar)
            times = np.where(np.isnan(times), None, dates)
        assert since_1970(times) == shown


def test_a_label_cut_to_microseconds_selects_its_own_cell_although_another_is_nearer(
    client: halocline.Client,
) -> None:
    array = stored(client, np.array([776, 1777, 2778]), "nanoseconds since 1970-01-01", "julian")
    assert [array.sel(time=label).read() for label in array.time] == [0, 1, 2]


def test_an_origin_with_a_months_name_gives_dates(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    array = stored(client, np.arange(4000), "days since 01-JAN-1990")
    assert_same(array.sel(time=slice("1991", "1992")).read(), np.arange(365, 365 + 731))
    cluster.run("export", array.name, tmp_path / "part.nc", "--sel", "time=1991:1992")
    with netCDF4.Dataset(tmp_path / "part.nc") as file:
        dates = np.asarray(netCDF4.num2date(file["time"][:], file["time"].units))
    assert (len(dates), str(dates[0])) == (731, "1991-01-01 00:00:00")


@pytest.mark.parametrize(
    "label", [slice(1993, 2012), 1993, 5.0, slice("1993", 2012), "366", "93-01-02", np.int64(7)]
)
def test_a_number_among_dates_is_refused(client: halocline.Client, label: Any) -> None:
    array = stored(client, np.arange(9000), "days since 1991-01-01")
    with pytest.raises(halocline.Invalid, match="date such as"):
        array.sel(time=label).read()


def test_a_number_among_durations_is_refused(client: halocline.Client) -> None:
    leads = np.array([0, 24, 48, "NaT"], "m8[h]").astype("m8[ns]")
    array = client.put(fresh(), xr.DataArray(np.arange(4), {"lead": leads}))
    assert array.sel(lead=array.lead[1]).read() == 1
    with pytest.raises(halocline.Invalid, match="not a duration"):
        array.sel(lead=1).read()
    with pytest.raises(halocline.Invalid, match="missing is no position"):
        array.sel(lead=array.lead[3]).read()


def test_a_slope_along_durations_does_not_depend_on_their_units(client: halocline.Client) -> None:
    leads = np.array([0, 24, 48], "m8[h]").astype("m8[ns]")
    array = client.put(fresh(), xr.DataArray([0.0, 86_400, 172_800], {"lead": leads}))
    assert_same(array.differentiate("lead").values, np.ones(3))
    assert_same(array.differentiate("lead", datetime_unit="h").values, np.full(3, 3600.0))


@pytest.mark.parametrize(
    ("units", "calendar", "cause"),
    [
        ("months since 1960-01-01", None, "months since 1960-01-01"),
        ("hours since 0000-01-01", None, "hours since 0000-01-01"),
        ("days since 02/03/1990", None, "02/03/1990"),
        ("days since 1-JAN-90", None, "1-JAN-90"),
        ("days since 1990-01-01 00:00 EST", None, "EST"),
        ("days since 1990-01-01-05", None, "1990-01-01-05"),
        ("days after 1990-01-01", None, "days after"),
        ("days since 1990-01-01", "lunar", "lunar"),
        ("days", None, "days"),
        (None, None, "no units"),
    ],
)
def test_times_that_give_no_dates_refuse_a_date_by_name(
    cluster: Cluster, client: halocline.Client, units: str | None, calendar: str | None, cause: str
) -> None:
    array = stored(client, np.arange(4000), units, calendar)
    assert_same(array.time.values, np.arange(4000))
    for label in slice("1991", "1992"), "1991", slice("1991", None), "1991-03-01":
        with pytest.raises(halocline.Invalid, match=f"is a date, but .*{cause}"):
            array.sel(time=label).read()
    assert_same(array.sel(time=slice(1991, 1992)).read(), np.array([1991, 1992]))
    command = ["cummax", array.name, output := fresh(), "--dim", "time", "--sel"]
    assert cause in cluster.run(*command, "time=1991:1992", check=False).stderr
    cluster.run(*command, "time=1991.0:1992.0")
    assert_same(client[output].read(), np.array([1991, 1992]))


@pytest.mark.parametrize("times", [[0.0, 1, 2, N], np.array([NOT_A_TIME, 1, 2, 3])])
def test_a_missing_time_is_no_position(client: halocline.Client, times: Any) -> None:
    array = stored(client, times, "nanoseconds since 2000-01-01")
    steps: list[Callable[[], halocline.Plan]] = [
        lambda: array.sel(time=slice(None, "2001")),
        lambda: array.groupby("time.year").sum(),
        lambda: array.differentiate("time"),
        lambda: array.integrate("time"),
        lambda: (array / 2).interpolate_na("time"),
    ]
    for step in steps:
        with pytest.raises(halocline.Invalid, match="missing values"):
            step().compute()


@pytest.mark.parametrize("origin", ["1900-01-01", "0001-01-01"])
def test_hours_that_floats_round_are_whole(client: halocline.Client, origin: str) -> None:
    days = 730_000 if origin < "1" else 36_000
    array = stored(client, days + np.arange(48) / 24, f"days since {origin}")
    assert_same(array.time.dt.hour.values, np.arange(48) % 24)
    assert_same(array.groupby("time.hour").count().values, np.full(24, 2))
    # xarray's own reading of the same numbers is a little off, and still finds each cell.
    theirs = xr.decode_cf(array.to_xarray(decode_times=False).to_dataset()).time
    assert [int(array.sel(time=label)) for label in theirs] == list(range(48))


def test_the_xarray_engine_shows_the_same_dates(client: halocline.Client) -> None:
    array = stored(client, np.arange(3), "hours since 2000-01-01 00:00:00 UTC+8")
    assert str(array.time.values[0]).startswith("1999-12-31T16:00")
    for coder in True, xr.coders.CFDatetimeCoder(use_cftime=True):
        opened = xr.open_dataset(array, engine=Backend, decode_times=coder)
        assert since_1970(opened.time.values) == since_1970(array.time.values)


def test_an_upload_keeps_its_dates_whatever_units_they_came_in(client: halocline.Client) -> None:
    dates = xr.date_range("2000-03-01", periods=3, calendar="360_day", use_cftime=True)
    data = xr.DataArray(np.arange(3), {"time": dates})
    data.time.encoding = {"units": "hours since 2000-02-30 00:00:00 UTC+8", "calendar": "360_day"}
    assert list(client.put(fresh(), data).time.values) == list(dates)


def test_nanoseconds_beside_a_missing_time_are_imported_whole(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    ticks = 1_700_000_000 * SECOND + np.arange(1, 4)
    with netCDF4.Dataset(tmp_path / "fast.nc", "w") as file:
        file.createDimension("time", 4)
        file.createVariable("v", "i4", ["time"])[:] = np.arange(4)
        time = file.createVariable("time", "i8", ["time"], fill_value=-1)
        time.units, time[:3] = "nanoseconds since 1970-01-01", ticks
    cluster.run("import", tmp_path / "fast.nc", name := fresh())
    assert since_1970(client[name].time.values) == [*ticks, None]
