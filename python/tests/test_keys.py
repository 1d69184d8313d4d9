"""An array's key: how it is found, given, kept and shown."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray as xr

import halocline
from importing import READERS, Importer, importer
from support import fresh

DAYS = xr.date_range("2020-01-01", periods=9).values


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("keys")) as running:
        yield running


def seen(*steps: str, **more: Any) -> xr.DataArray:
    """Observations, where `"3b"` is that of station b on day 3, and has the value 31."""
    days, stations = [int(it[0]) for it in steps], [it[1] for it in steps]
    cells = [10.0 * int(day) + "abc".index(station) for day, station in map(tuple, steps)]
    coords = {"time": ("obs", DAYS[days]), "station": ("obs", stations)}
    return xr.DataArray(cells, coords | more, "obs", "rain")


def series(site: Importer, *parts: xr.DataArray) -> str:
    """A pattern for files that hold these parts, whose names run backwards."""
    stem = site.path()
    for place, part in enumerate(parts):
        part.to_netcdf(f"{stem}-{9 - place}.nc")
    return f"{stem}-*.nc"


def test_an_array_gets_its_only_time_as_a_key_at_its_next_append(site: Importer) -> None:
    put, name = site.client.put, fresh()
    assert put(name, seen("0a", made=DAYS[7])).key == {}
    assert put(name, seen("1a", made=DAYS[7]), append_dim="obs").key == {"obs": ("time",)}
    # It stays when a second date comes to lie along the dimension.
    assert put(name, seen("2a", made=DAYS[8]), append_dim="obs").attrs == {}
    with pytest.raises(halocline.Invalid, match=r"already has time = 2020-01-02.*--key"):
        put(name, seen("1b", made=DAYS[6]), append_dim="obs")


@pytest.mark.parametrize(
    ("first", "second", "cause"),
    [
        (seen("0a", "0b"), seen("1a"), "several of its own steps have time = 2020-01-01"),
        (seen("0a"), seen("1a", "1b"), "new cells have time = 2020-01-02 twice"),
        (seen("0a"), seen("0b"), "already has time = 2020-01-01"),
        (seen("1a"), seen("0a"), "does not come after"),
        (seen("0a", made=DAYS[7]), seen("1a", made=DAYS[8]), "any of time, made may be"),
    ],
)
def test_doubt_is_settled_by_giving_a_key_once(
    site: Importer, first: xr.DataArray, second: xr.DataArray, cause: str
) -> None:
    put, name = site.client.put, fresh()
    put(name, first)
    with pytest.raises(halocline.Invalid, match=f"{cause}.*--key"):
        put(name, second, append_dim="obs")
    put(name, second, append_dim="obs", key="time,station")
    put(name, third := second[:1].assign_coords(station=("obs", ["c"])), append_dim="obs")
    with pytest.raises(halocline.Invalid, match=r'already has time = .* with station = "c"'):
        put(name, third, append_dim="obs")


@pytest.mark.parametrize(("time", "is_scalar"), [("time", True), ("time", False), ("gilt", True)])
def test_the_date_of_a_reissue_does_not_become_the_key(
    site: Importer, time: str, is_scalar: bool
) -> None:
    def issue(night: int) -> xr.DataArray:
        stamp = DAYS[night] if is_scalar else ("record", DAYS[[night]])
        return xr.DataArray([1.0], {time: DAYS[0], "stamp": stamp}, "record")

    site.client.put(name := fresh(), issue(7))
    with pytest.raises(halocline.Invalid, match="--key"):
        site.client.put(name, issue(8), append_dim="record")


@pytest.mark.parametrize("units", ["day as %Y%m%d.%f", "YYYYMMDD", "months since 2000-01-01"])
def test_times_that_are_not_counted_in_days_are_a_key_too(site: Importer, units: str) -> None:
    part = xr.DataArray([1.0], {"tag": ("record", [20200101], {"units": units})}, "record")
    site.client.put(name := fresh(), part)
    with pytest.raises(halocline.Invalid, match="already has tag"):
        site.client.put(name, part, append_dim="record")


def test_a_key_must_be_true_of_the_array(site: Importer) -> None:
    wrong: list[tuple[Any, str]] = [
        ("time", "several of its own steps"),
        (["time", "buoy"], r'"buoy" is no coordinate along "obs".*from time, station'),
        (3, "key is like"),
    ]
    site.client.put(name := fresh(), seen("0a", "0b"))
    for key, cause in wrong:
        with pytest.raises(halocline.Invalid, match=cause):
            site.client.put(fresh(), seen("0a", "0b"), key=key)
        with pytest.raises(halocline.Invalid, match=cause):
            site.client.put(name, seen("1a"), append_dim="obs", key=key)


@pytest.mark.parametrize("key", ["none", ["time", "station"]])
def test_a_key_lets_a_dimensions_own_dates_repeat(site: Importer, key: Any) -> None:
    first, second, third = (seen(it).swap_dims(obs="time") for it in ("1a", "1b", "0a"))
    site.client.put(name := fresh(), first, key=key)
    site.client.put(name, second, append_dim="time")
    assert site.client.put(name, third, append_dim="time").read().tolist() == [10, 11, 0]


def test_each_dimension_has_its_own_key(site: Importer) -> None:
    whole = xr.DataArray(np.ones((3, 3)), {"time": DAYS[:3], "x": [5, 6, 6]})
    put, name = site.client.put, fresh()
    put(name, whole[:1, :2])
    put(name, whole[1:, :2], append_dim="time")
    assert put(name, whole[:, 2:], append_dim="x", key="none").key == {"time": ("time",), "x": ()}
    with pytest.raises(halocline.Invalid, match="already has"):
        put(name, whole[2:], append_dim="time")


def test_a_region_is_found_by_the_key_and_keeps_it(site: Importer) -> None:
    site.client.put(name := fresh(), seen("1a", "1b", "2a", "2b"))
    site.client.put(name, -seen("1b", "2a"), region="auto", key=["time", "station"])
    array = site.client.put(name, -seen("2b"), region="auto")
    assert (array.read().tolist(), array.key) == ([10, -11, -20, -21], {"obs": ("time", "station")})


@pytest.mark.parametrize("reader", READERS)
def test_a_series_is_held_to_the_key(site: Importer, reader: str) -> None:
    first = reader + series(site, seen("0a", "1a"), seen("0b", "1b"))
    assert "--key" in site.refusal(first)
    name = site.load(first, "--key=time,station").name
    assert "time,station (along obs)" in site.cluster.run("info", name).stdout
    twice = reader + series(site, seen("2a", "2b"), seen("2b", "3b"))
    assert "both have" in site.refusal(twice, "--append-dim=obs", name=name)
    later = reader + series(site, seen("2a"), seen("2b"))
    site.cluster.run("import", later, name, "--append-dim=obs")
    assert "already has" in site.refusal(later, "--append-dim=obs", name=name)
    assert site.client[name].read().tolist() == [0, 10, 1, 11, 20, 21]


def test_files_without_labels_join_as_they_are_listed_only_on_request(site: Importer) -> None:
    url = "file://" + series(site, *(seen(it).reset_coords(drop=True) for it in ("1a", "2a")))
    with pytest.raises(halocline.Invalid, match="--key none"):
        site.client.import_files(fresh(), url, concat_dim="obs")
    job = site.client.import_files(fresh(), url, concat_dim="obs", key="none")
    assert job.result().read().tolist() == [20, 10]


@pytest.mark.parametrize(("writer", "ending"), [("", ".zarr"), ("", ".nc"), ("file://", ".zarr")])
def test_a_restored_export_has_its_key(site: Importer, writer: str, ending: str) -> None:
    array = site.client.put(fresh(), seen("0a", "0b"), key=("time", "station"))
    site.cluster.run("export", array.name, place := f"{writer}{site.path(ending)}")
    restored = site.load(place)
    assert (restored.key, restored.attrs) == ({"obs": ("time", "station")}, {})
    assert site.client.put(restored.name, seen("0c"), append_dim="obs").shape == (3,)


def model(path: Path, clock: str, *stamps: str, form: Any = "NETCDF3_64BIT_OFFSET") -> Path:
    """A file as WRF and MPAS write them. Each cell holds the day of its stamp."""
    width = 64 if clock == "xtime" else 19
    with netCDF4.Dataset(path, "w", format=form) as file:
        file.createDimension("Time", None)
        file.createDimension("StrLen", width)
        for name, texts in {clock: stamps, "note": ["spun up"] * len(stamps)}.items():
            letters = np.array([list(text.ljust(width)) for text in texts], "S1")
            file.createVariable(name, "S1", ("Time", "StrLen"))[:] = letters
        file.createVariable("rain", "f4", ("Time",))[:] = [int(stamp[8:10]) for stamp in stamps]
    return path


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize(
    ("clock", "year", "form"), [("Times", "2021", "NETCDF4"), ("xtime", "0001", "NETCDF3_CLASSIC")]
)
def test_dates_in_text_order_a_series_and_are_stored_once(
    site: Importer, reader: str, clock: str, year: str, form: str
) -> None:
    def days(path: Path, *which: str, time: str = "_00:00:00") -> str:
        return f"{reader}{model(path, clock, *(f'{year}-{it}{time}' for it in which), form=form)}"

    # The model's months have thirty days.
    stem = site.path()
    for place, day in enumerate(["02-30", "02-28", "03-01", "02-29"]):
        days(Path(f"{stem}-{place}.nc"), day)
    array = site.load(f"{reader}{stem}-*.nc")
    assert (list(array.coords), array.key) == ([clock], {"Time": (clock,)})
    night = days(site.path(".nc"), "03-02", "03-03")
    site.cluster.run("import", night, array.name, "--append-dim=Time")
    for source, cause in [
        (night, "already has"),
        (days(site.path(".nc"), "03-03", "03-04", time="T00:00"), "already has"),
        (days(site.path(".nc"), "01-05"), "does not come after"),
    ]:
        assert cause in site.refusal(source, "--append-dim=Time", name=array.name)
    site.cluster.run("import", night, array.name, "--region=auto")
    assert site.client[array.name].read().tolist() == [28, 29, 30, 1, 2, 3]


def test_an_array_that_was_stored_without_its_dates_takes_no_later_one_twice(
    site: Importer,
) -> None:
    site.client.put(name := fresh(), np.ones(1, "f4"), ["Time"])
    night = model(site.path(".nc"), "Times", "2020-01-02_00:00:00")
    site.cluster.run("import", night, name, "--append-dim=Time")
    assert "--key none" in site.refusal(night, "--append-dim=Time", name=name)
    site.cluster.run("import", night, name, "--append-dim=Time", "--key=none")
    assert site.client[name].read().tolist() == [1, 2, 2]
    site.client.put(name := fresh(), np.ones(1), ["obs"])
    site.client.put(name, seen("0a", made=("obs", DAYS[[7]])), append_dim="obs")
    with pytest.raises(halocline.Invalid, match="--key none"):
        site.client.put(name, seen("0a", made=("obs", DAYS[[8]])), append_dim="obs")


@pytest.mark.parametrize("ending", [".zarr", ".nc"])
def test_a_key_outlasts_an_export_that_renames_its_coordinate(site: Importer, ending: str) -> None:
    def cast(number: int) -> xr.DataArray:
        return xr.DataArray([1.0], {"cast number": ("obs", [number])}, "obs")

    site.client.put(name := fresh(), cast(1), key="cast number")
    site.cluster.run("export", name, path := site.path(ending))
    name = site.load(path).name
    grown = site.client.put(name, cast(2), append_dim="obs")
    assert grown.coords["cast number"].values.tolist() == [1, 2]
    with pytest.raises(halocline.Invalid, match="already has"):
        site.client.put(name, cast(1), append_dim="obs")
