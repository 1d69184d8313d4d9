"""An import takes the files that were named, in their order, and joins nothing that differs."""

import os
import subprocess
from collections.abc import Iterator
from fractions import Fraction
from pathlib import Path
from typing import Any

import h5py
import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray as xr

import halocline
from importing import READERS, Importer, importer
from support import fresh


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("apart")) as running:
        yield running


def day(number: float, name: str = "sst", **attrs: object) -> xr.Dataset:
    time = ("time", [number], {"units": "days since 2026-01-01"})
    return xr.Dataset({name: (("time", "x"), np.full((1, 2), 1.0), attrs)}, {"time": time})


def saved(site: Importer, *files: xr.Dataset) -> list[Path]:
    """The files, in a folder of their own and in the order of their names."""
    (folder := site.path()).mkdir()
    paths = [folder / f"{index:03}.nc" for index in range(len(files))]
    for file, path in zip(files, paths, strict=True):
        file.to_netcdf(path)
    return paths


def assert_never_joined(site: Importer, paths: list[Path], cause: str) -> None:
    name = site.load(paths[0]).name
    for reader in READERS:
        assert cause in site.refusal(f"{reader}{paths[0].parent}/*.nc")
        assert cause in site.refusal(f"{reader}{paths[1]}", "--append-dim", "time", name=name)


def test_the_nodes_join_unlabelled_files_as_they_are_listed(site: Importer) -> None:
    paths = saved(site, *(xr.Dataset({"sst": ("step", [step])}) for step in range(260)))
    array = site.load(f"file://{paths[0].parent}/*.nc", "--concat-dim", "step", "--key", "none")
    assert array.read().tolist() == list(range(260))


def test_a_caret_leaves_files_out(site: Importer) -> None:
    paths = saved(site, *map(day, range(3)))
    days = site.load(f"{paths[0].parent}/00[^1].nc").to_xarray().time.dt.day
    assert days.values.tolist() == [1, 3]


def in_zone(number: int, zone: int) -> xr.Dataset:
    mapping = {
        "grid_mapping_name": "transverse_mercator",
        "longitude_of_central_meridian": 6.0 * zone - 183,
    }
    return day(number, grid_mapping="crs").assign(crs=((), 0, mapping))


def test_maps_in_other_projections_are_refused(site: Importer) -> None:
    cause = "longitude_of_central_meridian = 9.0, not 3.0"
    assert_never_joined(site, saved(site, in_zone(0, 31), in_zone(1, 32)), cause)

    *same, third, other = saved(site, *map(in_zone, range(4), [31, 31, 31, 32]))
    name = site.load(f"{same[0].parent}/00[01].nc").name
    assert cause in site.refusal(other, "--append-dim", "time", name=name)
    site.cluster.run("import", third, name, "--append-dim", "time")
    assert cause in site.refusal(other, "--append-dim", "time", name=name)
    with pytest.raises(halocline.Invalid, match=cause):
        site.client.put(name, in_zone(3, 32).set_coords("crs").sst, append_dim="time")


@pytest.mark.parametrize("depths", [("1.0", "10"), ("-2", "2"), ("1-20", "12-0"), (".5", "5")])
def test_titles_with_other_numbers_differ(site: Importer, depths: tuple[str, str]) -> None:
    files = [day(n, f"temp{n}", long_name=f"At {depth} m") for n, depth in enumerate(depths)]
    assert_never_joined(site, saved(site, *files), "its variable is")


def test_titles_with_the_same_numbers_agree(site: Importer) -> None:
    titles = ["2-m temperature", "2.0 m Temperature", "2m temperature."]
    paths = saved(site, *(day(n, f"t{n}", long_name=it) for n, it in enumerate(titles)))
    assert site.load(f"{paths[0].parent}/*.nc").shape == (3, 2)


def test_another_variable_is_refused_though_it_has_the_arrays_name(site: Importer) -> None:
    name = fresh()
    first, raw = saved(site, day(0, long_name="Adjusted"), day(1, name, long_name="Raw"))
    site.cluster.run("import", first, name)
    assert "its variable is" in site.refusal(raw, "--append-dim", "time", name=name)


def test_a_share_of_mass_is_not_one_of_moles(site: Importer) -> None:
    paths = saved(site, day(0, units="kg kg-1"), day(1, units="mol mol-1"))
    assert_never_joined(site, paths, "its units are")


def test_a_bare_number_takes_only_one_kind_of_share(site: Importer) -> None:
    units = ["1", "kg/kg", "1", "mol/mol"]
    first, *later, last = saved(site, *(day(at, units=it) for at, it in enumerate(units)))
    name = site.load(first).name
    for path in later:
        site.cluster.run("import", path, name, "--append-dim", "time")
    assert "its units are" in site.refusal(last, "--append-dim", "time", name=name)


def test_units_in_latin1_are_kept_whatever_their_kind_of_string(site: Importer) -> None:
    paths = saved(site, day(0), day(1))
    for path, units in zip(paths, [b"\xb0C", b"\xb0F"], strict=True):
        with h5py.File(path, "r+") as file:
            file["sst"].attrs["units"] = units
    assert_never_joined(site, paths, "its units are")


def in_latin1(site: Importer, kind: Any, *units: str) -> list[Path]:
    paths = saved(site, *(day(nth) for nth in range(len(units))))
    for nth, (path, text) in enumerate(zip(paths, units, strict=True)):
        stand_in = "#" * len(text)
        file = day(nth, units=stand_in)
        if kind == "hdf5":
            with h5py.File(path, "r+") as opened:
                opened["sst"].attrs["units"] = text.encode("latin1")
            continue
        path.unlink()
        if kind == "zarr":
            file.to_zarr(path, zarr_format=2, consolidated=False)
        else:
            file.to_netcdf(path, format=kind, engine="netcdf4")
        header = path / "sst" / ".zattrs" if kind == "zarr" else path
        header.write_bytes(header.read_bytes().replace(stand_in.encode(), text.encode("latin1")))
    return paths


@pytest.mark.parametrize("kind", ["hdf5", "NETCDF3_CLASSIC", "NETCDF3_64BIT_DATA", "zarr"])
def test_units_in_latin1_that_differ_only_beyond_ascii(site: Importer, kind: str) -> None:
    paths = in_latin1(site, kind, "mg/m²", "mg/m³")
    assert_never_joined(site, paths, "its units are")
    assert site.load(paths[0]).attrs["units"] == "mg/m²"


def test_units_that_were_stored_with_a_mark_take_one_spelling(site: Importer) -> None:
    name = site.load(*saved(site, day(-1, units="mg/m\ufffd"))).name
    square, cubic = in_latin1(site, "NETCDF3_CLASSIC", "mg/m²", "mg/m³")
    site.cluster.run("import", square, name, "--append-dim", "time")
    assert "its units are" in site.refusal(cubic, "--append-dim", "time", name=name)


def logged(*dates: str) -> xr.Dataset:
    return xr.Dataset({"sst": ("row", np.ones(len(dates))), "when": ("row", list(dates))})


@pytest.mark.parametrize("has_dates", [True, False])
@pytest.mark.parametrize(
    "dates",
    [
        ["31/01/2020", "01/02/2020", "02/02/2020", "1/2/2020"],
        ["01/31/20", "02/01/20", "02/02/20", "02/01/20"],
        ["20-12-31", "21-01-01", "21-01-02", "21-01-01"],
        ["31.12.2019 06:00", "31.12.2019 18:00", "01.01.2020", "31.12.2019 6:00 PM"],
        ["31-Jan-20", "01-Feb-20", "02-Feb-20", "01-FEB-20"],
        ["31.01.20", "01.02.20", "02.02.20", "01.02.20"],
        ["31 Jan 20", "01FEB20", "02FEB20:06:00:00", "1 Feb 20"],
        ["1/2/20 6:00:00.25", "1/2/20 6:00:00.5", "1/2/20 8:00 +01:00", "1/2/20 08:00 +0100"],
        ["30/12/99", "31/12/99 00:00-12:00", "31/12/99 12:00-00:00", "31/12/99 00:00-12:00"],
        ["29-Dec-99", "31-Dec-99", "01-Jan-00", "01-Jan-00"],
    ],
)
def test_a_day_in_any_countrys_order_is_appended_once(
    site: Importer, dates: list[str], has_dates: bool
) -> None:
    start = logged(dates[0]) if has_dates else logged(dates[0]).drop_vars("when")
    first, *later, again = saved(site, start, *map(logged, dates[1:]))
    name = site.load(first).name
    for path in later:
        site.cluster.run("import", path, name, "--append-dim", "row")
    assert "it already has" in site.refusal(again, "--append-dim", "row", name=name)
    assert site.client.open(name).shape == (3,)


def test_such_days_are_joined_as_listed_and_never_by_their_text(site: Importer) -> None:
    dates = ["31/01/2020", "01/02/2020"]
    pattern = f"{saved(site, *map(logged, dates))[0].parent}/*.nc"
    assert "--key none" in site.refusal(pattern, "--concat-dim", "row")
    for key in ["none", "when"]:
        array = site.load(pattern, "--concat-dim", "row", "--key", key)
        assert array["when"].values.tolist() == dates


def test_a_dataset_keeps_global_attributes_in_latin1(site: Importer) -> None:
    (path,) = saved(site, day(0))
    with h5py.File(path, "r+") as file:
        file.attrs.update(fixed=np.bytes_(b"\xa9 2026"), free=b"\xa9 2026")
    site.cluster.run("import", path, name := fresh(), "--dataset")
    assert site.client.dataset(name).attrs == dict.fromkeys(["fixed", "free"], "\ufffd 2026")


def test_a_series_compares_large_ids_exactly(site: Importer) -> None:
    ids = np.array([1, 2]) + 202601010000004200
    files = [day(0).assign_coords(x=ids), day(1).assign_coords(x=ids[::-1])]
    assert_never_joined(site, saved(site, *files), "has other values")


def test_ids_that_the_array_lacks_are_compared_exactly(site: Importer) -> None:
    name, ids = site.client.put(fresh(), day(0).sst).name, np.array([20_000_000, 20_000_001])
    site.client.put(name, day(1).sst.assign_coords(x=ids), append_dim="time")
    site.client.put(name, day(2).sst.assign_coords(x=ids.astype(float)), append_dim="time")
    with pytest.raises(halocline.Invalid, match="has other values"):
        site.client.put(name, day(3).sst.assign_coords(x=ids[::-1]), append_dim="time")


def test_ids_that_are_too_large_to_keep_are_compared_exactly(site: Importer) -> None:
    ids = np.arange(9_000_000) + 10**9
    swapped = np.concatenate([ids[1::-1], ids[2:]])
    ice = (("time", "cell"), np.ones((1, len(ids)), "i1"))
    files = [
        xr.Dataset({"ice": ice}, {"time": day(number).time, "id": ("cell", labels)})
        for number, labels in enumerate([ids, swapped])
    ]
    assert "have other values" in site.refusal(f"{saved(site, *files)[0].parent}/*.nc")


def test_a_time_that_float64_rounded_is_known_in_other_units(site: Importer) -> None:
    def at(count: float, units: str) -> xr.Dataset:
        attrs = {"units": units, "calendar": "proleptic_gregorian"}
        return day(0).assign_coords(time=("time", [count], attrs))

    def days(ms: int) -> Fraction:
        return 719162 + Fraction(ms, 86_400_000)

    start = 1767272400100
    ms = max(range(start, start + 50), key=lambda it: days(it) - Fraction(float(days(it))))
    first, rounded, again, later = saved(
        site,
        at(1767268800, "seconds since 1970-01-01"),
        at(float(days(ms)), "days since 0001-01-01"),
        at(ms, "milliseconds since 1970-01-01"),
        at(ms + 1, "milliseconds since 1970-01-01"),
    )
    name = site.load(first).name
    site.cluster.run("import", rounded, name, "--append-dim", "time")
    assert "already has" in site.refusal(again, "--append-dim", "time", name=name)
    site.cluster.run("import", later, name, "--append-dim", "time")


def test_the_key_of_a_series_of_one_file_is_that_of_its_dimension(site: Importer) -> None:
    (path,) = saved(site, day(0))
    name = site.load(path, "--concat-dim", "x", "--key", "none").name
    assert "already has" in site.refusal(path, "--append-dim", "time", name=name)


def test_a_netcdf3_file_without_its_last_time_is_unfinished(site: Importer) -> None:
    day(0.0).to_netcdf(path := site.path(".nc"), format="NETCDF3_64BIT", unlimited_dims=["time"])
    with netCDF4.Dataset(path, "a") as file:
        file["sst"][1, :1] = 2
    assert "nothing was written at index 1" in site.refusal(path)


def test_a_store_is_not_the_netcdf_librarys_for_an_inherited_attribute(site: Importer) -> None:
    marks: dict[str, Any] = {"_FillValue": np.int16(-999), "valid_max": np.int16(4500)}
    cells = ("x", np.array([100, 5000], "i2"), marks | {"scale_factor": 0.01})
    attrs = {"_NCProperties": "version=2,netcdf=4.7.4,hdf5=1.10.6"}
    xr.Dataset({"sst": cells}, attrs=attrs).to_zarr(store := site.path(), consolidated=False)
    np.testing.assert_array_equal(site.load(store).read(), [1, np.nan])


@pytest.mark.parametrize(("ending", "mode"), [(".nc", 0o640), (".zarr", 0o750)])
def test_an_export_keeps_the_permissions_of_what_it_replaces(
    site: Importer, ending: str, mode: int
) -> None:
    name, path = site.client.put(fresh(), day(0).sst).name, site.path(ending)
    site.cluster.run("export", name, path)
    path.chmod(mode)
    group = 4321 if os.geteuid() == 0 else max(os.getgroups(), default=os.getegid())
    os.chown(path, -1, group)
    site.cluster.run("export", name, path, "--overwrite")
    assert (path.stat().st_mode & 0o777, path.stat().st_gid) == (mode, group)


def test_a_series_takes_the_same_times_in_other_units(site: Importer) -> None:
    def member(number: int, times: list[float], units: str) -> xr.Dataset:
        return day(number).assign_coords(x=("x", times, {"units": units}))

    along = "--concat-dim", "time"
    for origin in ["", " since 2000-01-01"]:
        days, hours = member(0, [1, 2], f"days{origin}"), member(1, [24, 48], f"hours{origin}")
        assert site.load(f"{saved(site, days, hours)[0].parent}/*.nc", *along).shape == (2, 2)
        other = saved(site, days, hours, member(2, [1, 2], f"hours{origin}"))
        assert "has other values" in site.refusal(f"{other[0].parent}/*.nc", *along)


def test_cells_that_count_from_the_year_1_differ_by_calendar(site: Importer) -> None:
    calendars = enumerate(["standard", "proleptic_gregorian"])
    files = [day(number, units="days since 0001-01-01", calendar=it) for number, it in calendars]
    assert_never_joined(site, saved(site, *files), "calendar is")


@pytest.mark.parametrize("values", ["0, 1", "0b 1b", np.int8(0)])
def test_flags_are_compared_in_any_form(site: Importer, values: object) -> None:
    meanings = enumerate(["water ice", ["ice", "water"]])
    files = [day(number, flag_values=values, flag_meanings=it) for number, it in meanings]
    assert_never_joined(site, saved(site, *files), "its flag 0")


def test_labels_that_cannot_be_read_are_not_made_alike(site: Importer) -> None:
    for names in [["Mål", "Møl"], ["éé", "Oslo"]]:
        file = day(0).assign_coords(x=[it.encode("latin-1") for it in names])
        assert "told apart" in site.refusal(*saved(site, file))
        with pytest.raises(halocline.Invalid, match="told apart"):
            site.client.put(fresh(), file.sst)


def test_a_job_in_place_keeps_the_arrays_key(site: Importer) -> None:
    casts = xr.DataArray([1.0, 2], {"cast": ("obs", [1, 2])}, ["obs"])
    array = site.client.put(fresh(), casts, key="cast")
    array.clip(0, 9).drop_attrs().submit(array.name, overwrite=True).result()
    with pytest.raises(halocline.Invalid, match="already has"):
        site.client.put(array.name, casts, append_dim="obs")


@pytest.mark.parametrize(
    ("days", "listed"),
    [
        (["31/01/2020", "01/02/2020"], [3, 0, 2, 1]),
        (["02/01/2020", "01/02/2020"], [0, 1, 2, 3]),
        (["13/12/99", "14/01/00"], [0, 1, 2, 3]),
    ],
)
def test_such_days_give_an_order_only_if_all_readings_agree(
    site: Importer, days: list[str], listed: list[int]
) -> None:
    steps = [
        xr.Dataset({"sst": ("row", [nth])}, {"day": ("row", [days[nth // 2]]), "hour": nth % 2})
        for nth in listed
    ]
    pattern = f"{saved(site, *steps)[0].parent}/*.nc"
    array = site.load(pattern, "--concat-dim", "row", "--key", "day,hour")
    assert array.values.tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize("dims", [(), ("row", "pixel")])
def test_such_days_give_way_to_a_true_time(site: Importer, dims: tuple[str, ...]) -> None:
    def scan(hour: int, made: str) -> xr.Dataset:
        taken = np.full((1,) * len(dims), np.datetime64("2020", "ns") + np.timedelta64(hour, "h"))
        labels = {"taken": (dims, taken), "made": ("row", [made])}
        return xr.Dataset({"sst": (("row", "pixel"), [[1.0]])}, labels)

    first, again, new = saved(site, scan(0, "05/02/20"), scan(0, "06/02/20"), scan(1, "05/02/20"))
    name = site.load(first).name
    assert "it already has" in site.refusal(again, "--append-dim", "row", name=name)
    site.cluster.run("import", new, name, "--append-dim", "row")


def test_such_days_are_only_data_if_they_date_no_step(site: Importer) -> None:
    def cast(nth: int) -> xr.Dataset:
        texts = {"checked": ("station", [f"0{nth + 1}/02/2019"]), "batch": ("cast", ["01/02/2019"])}
        return xr.Dataset({"sst": (("cast", "station"), [[1.0]])} | texts, {"cast": [nth]})

    pattern = f"{saved(site, cast(0), cast(1))[0].parent}/*.nc"
    assert list(site.load(pattern, "--concat-dim", "cast").coords) == ["cast"]


def test_a_scalar_duration_does_not_hide_such_a_day(site: Importer) -> None:
    exposure = {"exposure": ((), 10.0, {"units": "minutes"})}
    (path,) = saved(site, logged("02/01/2020").assign_coords(exposure))
    assert "it already has" in site.refusal(path, "--append-dim", "row", name=site.load(path).name)


def test_units_with_a_mark_are_not_taken_for_known_ones(site: Importer) -> None:
    name = site.load(*in_latin1(site, "NETCDF3_CLASSIC", "mg/m²")).name
    with pytest.raises(halocline.Invalid, match="its units are"):
        site.client.put(name, day(1, units="mg/m\ufffd").sst, append_dim="time")


def test_the_dates_of_stations_do_not_hide_those_of_steps(site: Importer) -> None:
    dates = {"when": ("obs", [np.datetime64("2020")]), "built": ("site", [np.datetime64("2010")])}
    (path,) = saved(site, xr.Dataset({"sst": (("site", "obs"), [[1.0]])} | dates))
    name = site.load(path, "--variable", "sst").name
    again = site.refusal(path, "--variable", "sst", "--append-dim", "obs", name=name)
    assert "it already has" in again


def test_junk_after_other_units_does_not_hide_latin1(site: Importer) -> None:
    file = xr.Dataset({"first": ((), 1, {"units": "@@@"})}).merge(day(0, units="#####"))
    (path,) = saved(site, file)
    file.to_netcdf(path, format="NETCDF3_CLASSIC", engine="netcdf4")
    path.write_bytes(path.read_bytes().replace(b"@@@", b"m\0\xff").replace(b"#####", b"mg/m\xb2"))
    assert site.load(path, "--variable", "sst").attrs["units"] == "mg/m²"


def test_a_replaced_store_keeps_its_permissions_throughout(site: Importer, tmp_path: Path) -> None:
    name, store = site.load(*saved(site, day(0))).name, tmp_path / "a.zarr"
    modes = []
    for mask in 0o027, 0o077:
        earlier = os.umask(mask)
        try:
            site.cluster.run("export", name, store, "--overwrite")
        finally:
            os.umask(earlier)
        modes.append({it: it.stat().st_mode for it in store.rglob("*")})
    assert modes[0] == modes[1]


def test_an_export_over_a_protected_store_leaves_nothing(site: Importer, tmp_path: Path) -> None:
    name, store = site.load(*saved(site, day(0))).name, tmp_path / "a.zarr"
    site.cluster.run("export", name, store)
    store.chmod(0o555)
    # Root may write anywhere, unless it gives up that power.
    as_user = ["setpriv", "--bounding-set=-dac_override"] * (os.geteuid() == 0)
    command = [os.environ.get("HALOCLINE_BIN", "halocline"), "--cluster", str(site.cluster.dir)]
    done = subprocess.run(
        [*as_user, *command, "export", name, store, "--overwrite"], capture_output=True, check=False
    )
    assert b"Permission denied" in done.stderr
    assert list(tmp_path.iterdir()) == [store]


@pytest.mark.parametrize("dims", [("site", "obs"), ("obs", "site")])
def test_further_dates_stop_no_new_step(site: Importer, dims: tuple[str, str]) -> None:
    def night(year: int) -> xr.Dataset:
        checked = np.datetime64(str(year if dims[0] == "obs" else 2000))
        dates = {"when": ("obs", [np.datetime64(str(year))]), "checked": ("site", [checked])}
        return xr.Dataset({"sst": (dims, [[1.0]])} | dates)

    first, second = saved(site, night(2020), night(2021))
    name, flags = (
        site.load(first, "--variable", "sst").name,
        ["--variable", "sst", "--append-dim", "obs"],
    )
    site.cluster.run("import", second, name, *flags)
    for again in saved(site, night(2020), night(2021)):
        assert "it already has" in site.refusal(again, *flags, name=name)


def test_a_mark_may_stand_for_a_degree(site: Importer) -> None:
    name = site.load(*in_latin1(site, "NETCDF3_CLASSIC", "°C")).name
    assert site.client.put(name, day(1, units="\ufffdC").sst, append_dim="time").version == 2


def stations(dims: tuple[str, str], built: list[str], **steps: Any) -> xr.Dataset:
    """It lists neither the dates of its stations nor those of its steps."""
    dates = {name: ("obs", days) for name, days in steps.items()}
    file = xr.Dataset(dates | {"built": ("site", np.array(built, "M8[ns]"))})
    return file.assign(sst=(dims, np.ones([file.sizes[dim] for dim in dims])))


def january(*days: int) -> np.ndarray[Any, Any]:
    return np.array([f"2020-01-{it:02}" for it in days], "M8[ns]")


@pytest.mark.parametrize("name", ["date", "when"])
@pytest.mark.parametrize(
    ("dims", "form", "listed"),
    [
        (("obs", "site"), "{:02}.01.2020", []),
        (("site", "obs"), "{:02}.01.2020", []),
        (("site", "obs"), "2020-01-{:02}", []),
        (("obs", "site"), "2020-01-{:02}", ["built"]),
    ],
)
def test_steps_are_taken_once_beside_the_dates_of_stations(
    site: Importer, dims: tuple[str, str], form: str, listed: list[str], name: str
) -> None:
    def night(*days: int) -> Path:
        file = stations(dims, ["2010"], **{name: [form.format(it) for it in days]})
        return saved(site, file.set_coords(listed))[0]

    array = site.load(night(1, 2), "--variable=sst").name
    append = ["--variable=sst", "--append-dim=obs"]
    for reader, path in zip(READERS, [night(3, 4), night(13, 14)], strict=True):
        site.cluster.run("import", f"{reader}{path}", array, *append)
    for again in night(1, 2), night(4), night(14, 15):
        assert "it already has" in site.refusal(again, *append, name=array)


@pytest.mark.parametrize("reader", READERS)
def test_new_stations_need_the_dates_of_the_steps(site: Importer, reader: str) -> None:
    def part(built: str, *days: int) -> xr.Dataset:
        return stations(("site", "obs"), [built], date=january(*days))

    along = {dim: ["--variable=sst", f"--append-dim={dim}"] for dim in ["site", "obs"]}
    first, other = paths = saved(site, part("2010", 1, 2), part("2011", 3, 4))
    pattern = f"{reader}{paths[0].parent}/*.nc"
    assert "other dates" in site.refusal(pattern, "--variable=sst", "--concat-dim=site")
    name = site.load(first, "--variable=sst").name
    assert "other dates" in site.refusal(f"{reader}{other}", *along["site"], name=name)

    in_hours = part("2011", 1, 2, 4, 5)
    in_hours.date.encoding.update(units="hours since 1900-01-01", dtype="f8")
    later, wrong, right = saved(site, part("2010", 4, 5), part("2011", 1, 3, 4, 5), in_hours)
    site.cluster.run("import", f"{reader}{later}", name, *along["obs"])
    assert "other dates" in site.refusal(f"{reader}{wrong}", *along["site"], name=name)
    site.cluster.run("import", f"{reader}{right}", name, *along["site"])


@pytest.mark.parametrize("name", ["date", "when"])
def test_the_dates_of_new_stations_may_lie_among_the_others(site: Importer, name: str) -> None:
    years = [["2010", "2015"], ["2012", "2013"], ["2011", "2016"], ["2012", "2014"]]
    files = [stations(("obs", "site"), it, **{name: january(1, 2)}) for it in years]
    first, *later, again = saved(site, *files)
    array = site.load(first, "--variable=sst").name
    append = ["--variable=sst", "--append-dim=site"]
    for path in later:
        site.cluster.run("import", path, array, *append)
    assert "it already has" in site.refusal(again, *append, name=array)


def test_a_series_knows_the_unlisted_dates_of_all_its_files(site: Importer) -> None:
    def part(built: str, *days: int) -> xr.Dataset:
        return stations(("site", "obs"), [built], date=january(*days))

    *_, wrong, right = saved(
        site, part("2010", 1), part("2010", 2), part("2011", 1, 3), part("2011", 1, 2)
    )
    series = wrong.parent / "00[01].nc"
    name = site.load(series, "--variable=sst", "--concat-dim=obs", "--key=none").name
    append = ["--variable=sst", "--append-dim=site"]
    assert "other dates" in site.refusal(wrong, *append, name=name)
    site.cluster.run("import", right, name, *append)


def test_a_job_in_place_keeps_the_dates_on_record_unless_it_cuts_steps(site: Importer) -> None:
    client = site.client
    client.put(name := fresh(), day(0).sst.drop_vars("time"))
    client.put(name, day(1).sst, append_dim="time")
    client[name].ffill("time").submit(name, overwrite=True).result()
    with pytest.raises(halocline.Invalid, match="already has"):
        client.put(name, day(1).sst, append_dim="time")
    client[name].isel(time=slice(0, 1)).submit(name, overwrite=True).result()
    assert client.put(name, day(1).sst, append_dim="time").shape == (2, 2)


def test_unlisted_dates_may_be_rounded_or_corrected(site: Importer) -> None:
    def part(built: str, dtype: str, start: int = 1) -> xr.Dataset:
        dates = january(start) + np.arange(1, 30) * np.timedelta64(20, "m")
        file = stations(("site", "obs"), [built], date=dates)
        file.date.encoding.update(units="days since 2020-01-01", dtype=dtype)
        return file

    first, same, later = saved(site, part("2010", "f4"), part("2011", "f8"), part("2012", "f4", 2))
    append = ["--variable=sst", "--append-dim=site"]
    name = site.load(first, "--variable=sst").name
    assert "other dates" in site.refusal(later, *append, name=name)
    site.cluster.run("import", same, name, *append)

    name = site.load(first, "--variable=sst").name
    (corrected,) = saved(site, part("2010", "f8", 2))
    site.cluster.run("import", corrected, name, "--variable=sst", "--region=obs=0:29")
    assert "other dates" in site.refusal(same, *append, name=name)
    site.cluster.run("import", later, name, *append)


def with_days(site: Importer, built: list[str], days: list[int], dtype: str = "f8") -> Path:
    file = stations(("site", "obs"), built, date=january(*days))
    file.date.encoding.update(units="days since 2020-01-01", dtype=dtype)
    return saved(site, file)[0]


def test_a_region_of_one_station_keeps_the_dates_of_the_others(site: Importer) -> None:
    both = with_days(site, ["2010", "2011"], [1, 2, 3])
    name = site.load(both, "--variable=sst").name
    one = with_days(site, ["2010"], [11, 12, 13])
    site.cluster.run("import", one, name, "--variable=sst", "--region=site=0:1")
    assert "these dates" in site.refusal(both, "--variable=sst", "--append-dim=obs", name=name)


def test_float32_dates_need_more_than_the_same_mean(site: Importer) -> None:
    name = site.load(with_days(site, ["2010"], [1, 5, 9], "f4"), "--variable=sst").name
    for days in [4, 5, 6], [9, 5, 1]:
        other = with_days(site, ["2011"], days)
        refusal = site.refusal(other, "--variable=sst", "--append-dim=site", name=name)
        assert "other dates" in refusal


def test_unreadable_text_stops_no_other_variable(site: Importer) -> None:
    file = xr.Dataset(
        {"sst": (("obs", "site"), [[1.0]]), "label": ("site", np.array(["ab"], object))},
        {"juld": ("obs", january(1))},
    )
    lzma = {"label": {"compressors": numcodecs.LZMA()}}
    file.to_zarr(store := site.path(), zarr_format=2, encoding=lzma)
    assert site.load(store, "--variable=sst").shape == (1, 1)
