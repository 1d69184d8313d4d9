"""Bounds and other variables of dates mean what their coordinate's numbers would."""

from collections.abc import Iterator
from pathlib import Path

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halocline
from halocline import Dataset
from importing import Importer, importer
from support import fresh, run


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("dated")) as running:
        yield running


def means(site: Importer, first: float, kind: str = "bounds", **clock: str) -> Path:
    """A file of two steps, whose bounds lie half a unit to each side."""
    times = first + np.arange(2.0)
    variables = {"sst": ("time", [1.0, 2]), "edges": (("time", "nv"), times[:, None] + [-0.5, 0.5])}
    coords = {"time": ("time", times, clock | {kind: "edges"})}
    xr.Dataset(variables, coords).to_netcdf(path := site.path(".nc"))
    return path


def assert_around(stored: halocline.Dataset) -> None:
    """In the units of its times, as CF reads them, the bounds lie evenly round each."""
    raw = stored.to_xarray(decode_times=False)
    np.testing.assert_array_equal(raw.edges.mean("nv"), raw.time)
    assert raw.edges.units == raw.time.units


@pytest.mark.filterwarnings("ignore:Ambiguous reference date")
@pytest.mark.parametrize(
    ("units", "first"), [("hours since 1-1-1 00:00:0.0", 17522904), ("days since 2000-01-01", 0.5)]
)
def test_put_appends_bounds_as_they_were_imported(site: Importer, units: str, first: float) -> None:
    site.client.import_dataset(name := fresh(), f"file://{means(site, first, units=units)}")
    later = xr.load_dataset(means(site, first + 2, units=units))
    assert_around(site.client.put(name, later, append_dim="time"))


def test_an_import_appends_to_bounds_that_were_put(site: Importer) -> None:
    first, second = (means(site, it, units="days since 2000-01-01") for it in (1, 3))
    site.client.put(name := fresh(), xr.load_dataset(first))
    assert_around(site.client.import_dataset(name, f"file://{second}", append_dim="time"))


@pytest.mark.parametrize("kind", ["bounds", "climatology"])
def test_bounds_follow_their_times_to_another_origin(site: Importer, kind: str) -> None:
    zoned = xr.load_dataset(means(site, 100, kind, units="days since 2000-01-01T00:00:00Z"))
    assert_around(site.client.put(name := fresh(), zoned))
    later = xr.load_dataset(means(site, 0, kind, units="days since 2001-01-01"))
    assert_around(site.client.put(name, later, append_dim="time"))


def test_a_missing_time_is_stored_as_a_missing_cell(site: Importer) -> None:
    onset = pd.to_datetime(["2000-01-02", "NaT"]).values
    local = xr.Dataset({"onset": ("cell", onset), "length": ("cell", onset - onset[0])})
    stored = site.client.put(fresh(), local)
    assert [it.count().item() for it in stored.values()] == [1, 1]
    xr.testing.assert_equal(stored.compute(), local)


@pytest.mark.parametrize(
    ("units", "calendar"),
    [
        ("hours since 2000-01-01 00:00:00 UTC+8", "standard"),
        ("days since 01-JAN-1990", "noleap"),
        ("weeks since 2000-01-01", "standard"),
        ("days since 2000-01-01", "360_day"),
    ],
)
def test_cells_give_the_dates_of_their_coordinate(
    site: Importer, units: str, calendar: str
) -> None:
    time = ("time", [3, 4], {"units": units, "calendar": calendar})
    cells = xr.DataArray([[1, np.nan], [2, np.nan]], {"time": time}, ["time", "x"])
    sst = site.client.put(fresh(), cells)
    peaks = halocline.Dataset({"peak": sst.idxmax("time")}).compute().peak
    assert peaks.values[0] == sst.time.values[1]
    assert peaks[1].isnull()


@pytest.mark.parametrize(
    ("units", "calendar"),
    [("hours since 2000-01-01 00:00:00 UTC+8", "standard"), ("days since 01-JAN-1990", "noleap")],
)
def test_exported_cells_give_their_dates_or_stay_numbers(
    site: Importer, units: str, calendar: str
) -> None:
    time = ("time", [3, 4], {"units": units, "calendar": calendar})
    cells = xr.DataArray([[1, np.nan], [2, np.nan]], {"time": time}, ["time", "x"])
    sst = site.client.put(fresh(), cells)
    peaks = run(sst.idxmax("time"))
    peaks[:1].to_netcdf(at_sea := site.path(".nc"))
    assert xr.load_dataarray(at_sea).values[0] == sst.time.values[1]
    peaks.to_zarr(here := site.path())
    peaks.export(f"file://{(there := site.path())}")
    for store in here, there:
        assert xr.open_zarr(store)[peaks.name].isnull().values.tolist() == [False, True]


def test_exported_bounds_take_the_new_units_of_their_times(site: Importer) -> None:
    path = means(site, 1 / 24, units="days since 2000-01-01")
    site.client.import_dataset(fresh(), f"file://{path}").to_netcdf(out := site.path(".nc"))
    raw = xr.load_dataset(out, decode_times=False)
    assert (raw.edges.units, raw.edges[0].values.tolist()) == (raw.time.units, [-11, 13])


def test_variables_with_the_same_dates_in_other_units_are_exported(site: Importer) -> None:
    sst = site.load(means(site, 24, units="days since 1950-01-01"))
    both = halocline.Dataset({"sst": sst, "daily": sst.resample(time="D").mean()})
    both.to_netcdf(out := site.path(".nc"))
    assert xr.load_dataset(out).daily.values.tolist() == [1, 2]


def with_own_units(site: Importer, first: float, year: int, units: str | None) -> Path:
    path = means(site, first, units=f"days since {year}-01-01")
    with netCDF4.Dataset(path, "a") as file:
        file["edges"].setncatts({} if units is None else {"units": units})
    return path


def write(site: Importer, how: str, name: str, path: Path, dim: str | None = None) -> Dataset:
    if how == "import":
        return site.client.import_dataset(name, path.as_uri(), append_dim=dim)
    given = xr.load_dataset(path, decode_times=how != "raw", decode_timedelta=how == "durations")
    return site.client.put(name, given, append_dim=dim)


WRITERS = ["import", "raw", "decoded", "durations"]


@pytest.mark.parametrize("how", WRITERS)
@pytest.mark.parametrize("units", [None, "days", ""])
def test_bounds_count_from_the_origin_of_their_times(
    site: Importer, how: str, units: str | None
) -> None:
    name = fresh()
    assert_around(write(site, how, name, with_own_units(site, 1, 2000, units)))
    for first, year in (3, 2000), (1, 2001):
        assert_around(write(site, how, name, with_own_units(site, first, year, units), "time"))


def test_a_series_joins_no_plain_days_from_two_origins(site: Importer) -> None:
    files = [with_own_units(site, 1, year, "days").as_uri() for year in (2000, 2001)]
    with pytest.warns(UserWarning, match="edges cannot be"):
        site.client.import_dataset(fresh(), files)


@pytest.mark.parametrize("how", WRITERS)
def test_bounds_that_were_stored_as_plain_days_take_the_next_night(
    site: Importer, how: str
) -> None:
    first = with_own_units(site, 1, 2000, "days")
    write(site, "import", name := fresh(), first)
    site.client.put(
        f"{name}.edges", xr.load_dataset(first, decode_times=False).edges, overwrite=True
    )
    assert site.client[f"{name}.edges"].attrs["units"] == "days"
    if how == "import":
        with pytest.raises(halocline.Invalid, match="units"):
            write(site, how, name, with_own_units(site, 1, 2001, "days"), "time")
    for step, year in (3, 2000), (1, 2001):
        assert_around(write(site, how, name, with_own_units(site, step, year, "days"), "time"))


def test_xarray_writes_a_dataset_that_dask_holds(site: Importer) -> None:
    local = xr.load_dataset(means(site, 1, units="days since 2000-01-01"))
    local["length"] = "time", np.array([1, 2], "m8[D]").astype("m8[ns]")
    lazy = site.client.put(fresh(), local).to_xarray(chunks={})
    lazy.to_netcdf(path := site.path(".nc"))
    xr.testing.assert_equal(xr.load_dataset(path), local)


@pytest.mark.parametrize(
    "other", [{"calendar": "365_day"}, {"units": "days since 1850-1-1"}], ids=["calendar", "units"]
)
def test_dates_that_are_spelt_in_two_ways_stay_dates(
    client: halocline.Client, other: dict[str, str]
) -> None:
    clock = {"units": "days since 1850-01-01", "calendar": "noleap"}
    a, b = (
        client.put(fresh(), xr.DataArray([6e4], dims="x")).assign_attrs(it)
        for it in (clock, clock | other)
    )
    for plan in (halocline.concat([a, b], "model"), np.maximum(a, b)):
        assert {name: plan.attrs.get(name) for name in clock} == clock
